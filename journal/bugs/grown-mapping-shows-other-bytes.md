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

**Fix.** The library's `mremap` gives `EFAULT` for a growth of the arena's pages, and where it cannot tell.

**What is left.** The library does not see a program that maps through glibc and then grows the mapping by a raw system call.

**Test.** `preload windows::a_mapping_never_grows_into_the_memory_beside_its_piece`.
