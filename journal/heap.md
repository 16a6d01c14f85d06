# Where a server's heap goes

A night of 100 times memory spilled and passed its cap, though a file costs only 400 bytes in the catalog. A soak had also shown a
server growing from 144 to 170 MiB. All figures here are single runs on a busy 32-core host, with Linux 7.3.

## The profile

`heaptrack -p` on the first server of `weir bench retention --memory 128MiB --times 50`, which makes 40,000 names. The rows add up
the 24 largest call sites at the heap's peak, so they fall short of the whole.

| MiB | Before | After pruning and smaller views | Grows with |
|---|---|---|---|
| The catalog | 17.6 | 18.5 | Every name, freed or not |
| The mount's node ids | 17.3 | 4.0 | Before: every name touched |
| Views of directories | 6.5 | 4.5 | Directories looked at in the last 30 s |
| Caches that linger after a read | 6.4 | 6.8 | Files read in the last 60 s |
| Raft's tails | 4.4 | 4.4 | Nothing |
| The whole heap | 59.8 | 43.4 | |

The event record for `weir report` was a suspect, and does not show at all.

## What changed

- **Node ids.** The kernel sends FORGET only under memory pressure, which a large host never has. Now `FUSE_NOTIFY_PRUNE` names the
  ids that have not been looked up while 4,096 others were made. The kernel skips any that is in use, so this is no more than what
  memory pressure could always do. The price is that a file read again after that long has lost its cached pages.
  Older kernels have only entry invalidation. Reasoned, not tried: it takes the directory's lock, which a waiting call may hold.
- **Spare room.** Quiet views kept emptied maps and lists. Half of a lingering cache was its empty list of parked reads; that fix
  came after the second profile.
- **Trimming.** Read in the code, not seen in a run: the heap was trimmed only when the excess grew, and an idle server never
  measured, so a heap that had shrunk kept the arena withheld. Now it is trimmed every 2 s while there is any excess.

## The result: still a miss

`weir bench retention --memory 128MiB --pace 70MB`, both builds at once, with the scratch folder on tmpfs because other work had
saturated the disk. Both kept the pace for 40 GB. 224 MiB is allowed.

| | Spilled | Peak of each third, MiB |
|---|---|---|
| Before | 6.7 GB | 205, 229, 278 |
| After | 2.7 GB | 205, 206, 231 |
| After, with `MALLOC_ARENA_MAX=4`, run alone later | 1.5 GB | 204, 208, 231 |

What still grows is the catalog, at about 480 bytes a name. Flat memory needs freed names to be packed, or to leave it.

## The soak, and the allocator

`weir-faults soak --duration 200s` has nine rounds. The growth to 170 MiB did not come back, with either build. Memory rises for
five rounds and levels off near 136 MiB, where trimming begins: the cap of 64, and 72. A longer soak was not run.

| | Peak of the middle and last thirds, MiB |
|---|---|
| Before | 136, 132 |
| After | 134, 134 |
| With glibc's trim and mmap thresholds fixed at 2 MiB | 134, 133 |
| With those, and `MALLOC_ARENA_MAX=4` | 123, 122 |

The guess that glibc's growing thresholds were holding memory was wrong. Fewer arenas do help, but some 30 threads would share four
locks. That cost was not measured, so the setting was not adopted.

[Spilling nothing](spilling-nothing.md#the-heap) has what came of this: lower thresholds did help.

## The 170 MiB, found

A later soak of 40 minutes was flat at 136 MiB, but for ten seconds in which one server had 190. It was no leak, and not the allocator.
Pausing a follower for 7 s under 800 creates a second showed the jump each time, on the leader, and at the *resume*. The follower answers
every heartbeat of its pause at once. While the Raft library is probing a seat, it meets each such answer with the same MiB of entries again.

| Option | |
|---|---|
| Smaller appends | Divides the spike, which still grows with the pause (reasoned) |
| Ignoring repeated answers | They also confirm reads and leases (reasoned) |
| **Dropping all but one probe a tick (chosen)** | To Raft that is a lost message. The largest server peaked at 30 MiB, against 59 |

## What a file costs

Measured before the entries of freed files were condensed.

These live on the heap. When they, sockets' queues and the program itself pass 56 MiB, the server leaves as much of `--memory` unused, up to half
of it.

| On | Bytes | Measured with |
|---|---|---|
| Each voter of the file's shard, freed or not, until it is deleted | About 55, and 140 more kept free for snapshots | Three nodes, 400,000 freed files with names of 17 bytes: 75 MiB charged to each. [The simulator](simulator.md#figures) has 4 million |
| The same, for a directory | About 500, and 500 more for snapshots | Counted from the records' sizes |
| A node that has looked at its directory in the last 30 s | About 40 | `heaptrack` |
| Each of its two holders | About 900, and 560 once it is idle | The same nodes with 400,000 small files kept: 425 MiB charged to each. The idle figure is counted from the records' sizes |
| A node whose programs used the name, until the kernel forgets it | 400 to 800 | `heaptrack` |
| The writer's node, while the file is open | About 7,000 | The test below |
| A holder, for each 512 KiB spilled | 160 | Counted from the records' sizes |

On Linux 6.18 and later, the server has the kernel forget a name that is not in use, with its cached pages, once 4,096 newer ones
have been looked up. Older kernels forget only when the host is short of memory.

A shard has at most five voters, so on a large cluster each node has a small part of the catalog. The last row limits spill to 50
GiB plus 1,600 times `--memory`, whatever `--spill` says.

With 10,000 files open and eight more being written in large calls, under a cap of 32 MiB, the writer's server peaks at 108 MiB
and the reader's at 102 (`cargo nextest run --test memory ten_thousand --no-capture`).

A freed file's name stays in the catalog, so `keep` rules do not stop that part from growing. A night of 80,000 names on three nodes of
128 MiB peaks at 204, 204 and 202 MiB in its thirds, and spills only its results (`weir bench retention --memory 128MiB`).

A file that is still growing takes about 5 KiB on its writer's node, and [less once it is closed](closed-files.md).

## The charge for the catalog

Each node is charged for its shards, their snapshots, the copies that it holds, and its share of those that a lost node would leave
it. The limit is 32 MiB plus half of `--memory`, or plus a quarter of memory and spill together if that is less.

While any node is over its limit, creating a file, directory or link under a new or freed name fails at once with `ENOSPC`, on every
node. That node logs an error, and `weir status` names it. Reads, rewrites, renames, commits, deletes and repair go on. New names
are taken again within a second of there being room. If one of three nodes is lost at the limit, the other two take its copies and keep them,
so about a third of the files must then be deleted first.

| `--memory` | Limit | Kept files on three nodes | Or freed names |
|---|---|---|---|
| 32 MiB | 48 MiB | 45,000, measured | 250,000 |
| 1 GiB | 544 MiB | 510,000 | 2.9 million |
| 16 GiB | 8 GiB | 7.7 million | 44 million |

The other figures are scaled from the measured charges. On 500 nodes, 4 million kept files come to about 40 MiB on a voter. A freed name counts
until it is deleted, so a cluster that runs for many nights should remove old directories. The loss of a node holds up a shard for
about 2 s for each million files that it held there.
