# Full memory: what is spilled, who stalls, and what the cap covers

Figures are from a 32-core AMD EPYC VM with a load average of 40 to 190 from other work, which shared its disk too. They are
noisy, and only ratios within a run mean much.

## Lagging readers: spill early, or slow the writers

Both were built. The other way is commit 1eb1057: nothing is spilled until a write has waited 20 ms for readers to free memory.
`weir bench spill` runs 4.4 GB through three nodes, with readers held to half the writers' speed. Runs of the two alternated.

| | Memory a node | Writers, x the lower of memory's and the disk's speed | Longest stall, ms | Last image, s | Spilled, GB |
|---|---|---|---|---|---|
| **Spill early (kept)** | 64 MiB | 0.98, 0.87 | 145, 176 | 13.6, 15.4 | 15.9, 15.3 |
| Slow the writers | 64 MiB | 0.45, 0.42 | 550, 619 | 19.5, 16.0 | 14.9, 13.7 |
| **Spill early (kept)** | 256 MiB | 1.22 | 232 | 10.7 | 8.6 |
| Slow the writers | 256 MiB | 0.72 | 141 | 10.3 | 8.0 |

Two earlier runs of the kept design at 64 MiB gave 0.85 and 0.97, with longest stalls of 708 and 133 ms; the first met a disk at
two thirds of its usual speed. So the stalls are within the noise, and the writers' speed is not. Slowing writers spares at most about a
tenth of the disk traffic, probably because the held writers include calibration, which is what would free memory. A telescope cannot
pause, so spilling early stays.

## What leaves memory

The first order was: bytes already read, then unopened files, newest first. That is right for one step with a backlog. In a night
it spilled the calibrated files, which were the newest and would have been freed within a second, and kept results that nobody
would read again. The store now keeps a moving average of how long each step's files live, and spills what has longest to live.
At 256 MiB a node that cut the bytes spilled from 11.1 GB to 8.6, and took the writers from 0.97 to 1.22 of the disk's speed for
two copies (one run each). At 64 MiB it saves little, since one large scan does not fit whatever the order.

## The layout on disk

| Option | For | Against |
|---|---|---|
| A file for each blob | Deleting is `unlink` | `weir down` creates 400,000 files; a 100-byte file takes a page; unaligned tails need read-modify-write |
| One file with an allocator | Overwriting needs no block allocation | Reused space can hold another file's valid bytes behind a stale index |
| **Append-only segments, with holes punched (chosen)** | Any mix of extents makes one large write; no address is used twice | The file system allocates on every write |

Space that has just been freed [is now written again](readers-that-fall-behind.md#writing-over-freed-space), but never where an index has pointed.

Alone, four writers spill at 2.9 to 5.6 GB/s beside 2.5 to 6.0 for plain direct writes (`--example speed`). 400,000 small files
are saved in 0.5 s and 41 MB, and found again in 0.5 s.

A wrong guess: segments were expected to win easily when 10,000 files grow by 4 KiB each under 32 MiB. They took 8.8 s for 1.3 GB,
and a throwaway with a file for each took 9.1. The writes are large, but the fragments must be read back and merged, or their
records would outgrow the cap.

## Draining

A reserve of memory for later steps is not enough: calibration must write a whole file before its input is freed, and that may be
larger than memory. So the shares are of memory and spill together. Second copies carry their writer's step, or ingest's would
fill the calibration nodes (reasoned).

A full cluster with a node killed then drained, but in anything from 9 to 66 s. Two things outside the store ignored the shares.
A node that refused an ingest file was shunned for every step's second copies. And each refusal doubled the time for which a
home would wait on a second that was full, up to 51 s. With both fixed, nine runs of the three draining tests took 6 to 8 s.

## The cap

With 10,000 files open under 32 MiB a server peaked at 157 MiB, where 128 is allowed. The arena was exact; the rest was heap.

| Change | Peak, MiB |
|---|---|
| Lists of one item no longer make room for four; rare waits are boxed; the arena gives way to the heap | 122 |
| The same, with eight writers of 1 MiB calls added | 147 |
| Writes arrive in 256 KiB parts under small caps; the heap is trimmed when it is over | 125 |
| Scratch buffers are shared, where each thread of the pool had kept its own | 119 |

`MALLOC_ARENA_MAX=2` also took the 147 to 124. It was not used, because every thread would then share two locks.

A stalled write could be answered short in place of holding its bytes. Programs that ignore the count would lose data silently,
so it holds them; [later, in a file](spilling-nothing.md#stalled-writes).

## A hundred times memory: a miss

`weir bench retention --memory 128MiB --pace 30MB` kept its pace for 40 GB, but spilled 7.7 GB, and the largest server's peak in
each third was 207, 211 and 275 MiB, where 224 is allowed. The host's load average was about 100, and one write took 1.4 s, so
readers did not always keep up. But the growth is real: the night leaves 80,000 names in 17,700 directories, freed names stay in
the catalog, and on three nodes every server has all of it. As that heap grows the arena gives way, so large scans stop fitting
(inferred, not profiled). A test of 800 MB through 32 MiB, whose writer waits for its reader, writes nothing to disk. What remains
is to make a freed name, an idle directory and the mount's record of them smaller. [Where the heap goes](heap.md) follows this up.

## Not done

A night on cold servers spends about a third of its CPU on the first touch of the arena on this VM. Touching the whole cap at
start would move that cost before the night, but would make `weir up` slow and idle servers large. A real night pays it once, in
its first seconds.

## A slow disk and a cgroup, on real machines

One run each at c19926b, with three nodes on one host, and every byte compared by a reader on another node.

- With the disk held to 40 MiB/s and 64 MiB of memory a node, 800 MB took 34 s, which is the disk's speed for the 1,409 MiB that spilled. No node was retired.
- In a cgroup (version 1) of 1,500 MiB, `weir up` chose 154 MiB a node by itself. 2 GB went through, and the kernel killed nothing.
