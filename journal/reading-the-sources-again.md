# Reading the sources again, for 0.4.0

The [last reading](reading-the-sources.md) came before stores into the kernel's cache, locks between nodes and racks. *Seen* means reproduced.

| Read | Version |
|---|---|
| Linux: in `dir.c`, revalidation, lookups, creates, renames, links and permissions; `fuse_iget`, invalidation and limits in `inode.c`; the wait for an answer in `dev.c`; locks, flushes and mappings in `file.c` | 6.12 |
| Linux: all of `notify.c` | A recent one, with pruning |
| `fuser`: interrupts, notifications and limits | 0.23.0 |
| `raft`: handing over, campaigns, changes of seats and heartbeats in `raft.rs` | 0.7.0 |
| Slurm: topology and rank in `srun`'s manual; the end of the tree plugin's addresses in source | 22.05; a recent branch |
| weir: the mount, the program, the library, `weir-process`, `weir-net`, `weir-node` but for gathering, and the core's consensus and groups | |

TLS has not changed since, and was compared only with what the last reading found.

## Mismatches

| Source | What it says | What weir did | Now |
|---|---|---|---|
| Kernel, `NOTIFY_STORE` | It waits for the lock on each page, which a read holds until it is answered | Stored a small file from a link's thread, which that read might need. Opens that pass the cache by did not wait for the store, yet can map the file. Reasoned | Only the first open stores, once the bytes are here, and every other waits. No test can aim at it |
| Kernel, `NOTIFY_STORE` | Answers that are on their way are discarded only if the store makes the file grow | Gave a second ring the same false size as the first, so a late `fstat` could bring back a small size under it. Reasoned | Each is one byte larger |
| Kernel, directories | They have no hook for locks | `flock DIR` let two nodes in at once, while the manual promised an error. Seen | See [locks](locks.md#directories) |
| `raft`, handing over | A second heir aborts the first hand-over, and proposals are dropped during one | Chose its heir anew at each tick, and took a dropped entry after a change of seats for a stored one. Reasoned | One hand-over runs at a time, and the entry is proposed again |

## What agreed

- **The kernel.** A node id is used again only after its FORGET, which follows the loss of its pages. An error from a revalidation drops the name and asks again, so a second
  walk may see several LOOKUPs. weir does not ask for `readdirplus`, the write-back cache or asynchronous direct calls. Seen to be sound: sizes, offsets, locks and listings at 2^63 - 1,
  times at both ends of their range, locks of an open file description across `dup`, and paths of 10 KB.
- **`fuser`.** It repeats an interrupt that is answered `EAGAIN`, at most a second apart. `store` hides `ENOENT`, which cannot come for an id that is open.
- **`raft`.** A heartbeat may overtake appends that are held back, since it carries no commit beyond what its follower has. A vote for an heir carries its context.
- **Slurm.** A level of the topology may be empty or a list such as `s[1-2]`, and a host's name may have dots; the rack is right for all three. A rank that is inherited from an outer launcher
  hides an inner one's, but tasks that run at once are never repeats.
- **`unsafe`.** No block was unsound. The library's layouts of `stat`, `statx` and `flock` are right for both processors. Every number that a program can write into a
  ring is checked against the server's own window before it is used.
- **Queues.** The only channel without a limit is the data plane's timers, of which a file has one of each kind.
- **Panics.** Of 17 `expect`s and assertions, and about 130 indexes, ranges and divisions in the core, the data plane, the node and the rules, those whose operand comes from a program or a peer were
  followed to their guards. None lacked one. The store's own indexes were not followed.
