# A mapping that `mremap` had grown showed other bytes of the node's memory

**How it shows.** With `--map-memory`, a listed reader maps 6 MiB of a committed file, shrinks the mapping to one page, and grows it to 4 MiB. It reads wrong bytes and exits 0, or gets `SIGBUS`.

**Cause.** Each piece is [a mapping of the arena's file](../mapping-memory.md). The kernel refuses to grow a range that spans several mappings, so `mremap` was thought always to fail.
It does grow a range within one, with whatever comes next in the arena.

**Options.** Only the last was built.

| Rule | What is wrong with it |
|---|---|
| Have the kernel refuse | A program cannot set `VM_DONTEXPAND`, and `mseal` forbids `munmap` too |
| The library lists its windows' addresses | It does not see every `munmap`, so it would refuse other mappings that later lie there |
| The library asks the kernel what is mapped there | Each growth reads `/proc/thread-self/maps`, though only in a process that has had a window. glibc's `realloc` does not come this way |

That did not stop a raw system call. Independent testing of the client then found a second way, `client/spliced-mapping-turns-into-another-file.sh`: pages that were handed to a pipe and then unmapped turned into another file's bytes.

**Fix.** `--map-memory` is taken out, with all its code. The kernel tells the server of neither a growth nor a page's last user, so neither way could be closed. In a stored `cluster.toml`, `map_memory` now means only `prefault`.

**Cost.** Mapping a large input goes through the page cache, which was [about ten times slower](../mapping-memory.md).

**Test.** `calls hosts::a_cluster_that_was_made_with_map_memory_opens_and_shows_no_memory`.
