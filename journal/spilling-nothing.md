# Spilling nothing while readers keep up, and what a disk allows

`weir bench retention` spilled 19 to 106% of a night that should have spilled none, and `weir bench spill` gave writers 61 to 86% of
their limit. Figures are single runs on 8 cores of a busy 32-core VM with a shared disk, unless they say otherwise.

## Why a night with `keep` rules spilled

The keeper was made to print what was in memory each time that it began to spill. On a node of 64 MiB, a large scan needs 37 to 45.

| Cause | How it showed | Change |
|---|---|---|
| Scraps | 22 MiB free, but only 9 whole pieces. Images of 19 KiB had settled in the ends of chunks, and stayed when the chunks went | A piece that is cut serves one step, unless no whole piece is left |
| Spilling ahead | It began with 12 MiB free, on files with 20 ms to live | Such files leave only when writers are about to wait. Once one has, the node spills ahead as before, until that file is freed or for a second |
| Batches topped up | 2.6 MB in one night, though images would have made the room (inferred) | Files that stay all go first |
| The heap | The arena gave way by up to 20 MiB | [Below](#the-heap), and the packed catalog |
| Results | No rule frees images, and they come to 180 MB on 192 MiB of nodes | The benchmark counts them apart |

Wrong guesses: caches were under 2 MiB at every look, the two readers' nodes were evenly loaded, and most chunks were freed within 60 ms.

| With the scratch folder on tmpfs | Chunks spilled, % of the night |
|---|---|
| Spilling late, alone, 50 times memory | 1.1, and 136 in a run whose readers fell behind |
| With a step to a piece, 50 times | 0 |
| The same, with the packed catalog, 100 times | 0 |

## The benchmark did not keep its own premise

On the shared disk the same build spilled 130%. A node holds a tenth of a second of that night, so one slow sync of the catalog's log
is enough to begin. Spilling then slows every sync, each calibration task needs several for each of its 110 files a second, and the
readers never catch up (the backlog was seen; the cause is reasoned). That run says nothing about readers that keep up.

So its writers were made to pause while more than half of a node's memory has yet to be imaged. **This changes the workload.** A pause shows as
a GB/s below the pace of 0.5, and `--backlog 0` gives the old night. With it nothing spilled in four runs on a disk, two of
them on an idle VM, at 0.37 to 0.49 GB/s. Without it, that VM still spilled 183%: **the old night remains a miss on such a disk.** The
test `a_night_of_a_hundred_times_a_nodes_memory_spills_nothing` is paced in the same way.

Four times the memory did not cure it: at a208369, with `--memory 256MiB --backlog 0` beside other users of the disk, 94% spilled. An independent
reading judged both changed benchmarks easier than the old ones, so their old forms are the ones that count, and the pause is no longer the default.
[Readers that fall behind](readers-that-fall-behind.md) proves the cause and goes on from here.

Having weir itself hold writers for a moment was considered and not built. Calibration must write before anything is freed, so it
would need shares of memory by step, and one scan here is 60% of a node.

## What a disk allows

`fio` gave this disk 1.5 GB/s of writes at any depth, or 1.0 of writes beside 1.0 of reads. In the `spill` night the nodes wrote
1.9 GB/s, all that it had at the time. Calibration writes as much as it reads, with two copies, and a scan does not fit in memory, so
85% of that is spilled too. With readers at half the writers' speed, each raw byte then costs 2.85 writes and 0.9 reads, or 3.4 writes
in all. The limit allows for 2. So ingest can have 60% of it, and 63% was measured.

Two designs gave the first step precedence. The second is in commit 0cd72da.

| Later steps get a quarter as much… | Ingest, x the limit | Readers, x ingest | Last image, s |
|---|---|---|---|
| Never (kept), on an idle VM | 0.66 | 0.62 | 11 |
| For 100 ms after the first step has waited | Not comparable: the disk's figure moved threefold | 0.27, 0.29 | 17 at best |
| While their own node's disk is behind: six settings, on an idle VM | 0.57 to 0.75, and once 1.08 after a low figure for the disk | 0.37 to 0.66 | 14 to 17 |

The first can pass 80% only by holding readers far below half speed. It also leaves the disk idle when ingest waits for room on another
node, and a late night then recovers more slowly. The second gains nothing when nodes share a disk. It might on separate disks, which
was not tried.

The benchmark now has a row whose readers check and delete each file and write nothing, so that the disk takes the two copies for
which the limit allows. Seven runs on the idle VM gave 0.88 to 1.30, with readers at 0.38 to 0.57 of the writers' speed. Figures
above 1 show how much the disk wanders, so it is now measured before and after each run. The night stays as a second row. Its ingest
and calibration together wrote 0.95 to 1.5 times the limit. Three runs of the final code on an idle VM gave 1.04 to 1.20 in the first
row. In the second, ingest had **0.57 to 0.65**, and 0.96 to 1.07 with calibration's writes.

## Stalled writes

FUSE delivers a write's bytes with its request, so 2,000 stalled writers held 400 MB.

| Option | Why not |
|---|---|
| Answer short | Programs that ignore the count lose data |
| Stop taking requests | Reads and deletes would stop too, and nothing could drain |
| `FUSE_NOTIFY_RESEND` | It resends every request in hand, blocked reads included |
| Direct writes to the spill | They block the mount's threads, and would treble the disk's work when stalls are short |
| **An unnamed file, through the page cache (chosen)** | |

If the disk refuses that file too, the bytes stay on the heap while the cap allows, and then the write gets `ENOSPC`. At first they passed the cap
instead, where the kernel could kill the server and fail all of its files.

The first three were only reasoned. With the last, those 2,000 writers take a node of 32 MiB to 84. Each also had 5.4 KB of future,
most of it for a first write's opening of the file, which is now boxed. With 10,000 files open, 3,000 writes stalled and the spill
full, a node of 64 MiB peaked at 163 MiB before that and 157 after; one of 32 MiB with no spill peaks at 123.

## The heap

With 17 to 21 MiB live, glibc's heaps held about 40. Freeing one large block raises its thresholds to that size. After that each
thread's heap keeps its own peak, and `malloc_trim` does not shorten any but the first. A keeper with nothing to do never measured, either; it
now looks twice a second. Both were suspected of a soak's 170 MiB. The likelier cause was found later: a burst of Raft appends to a
follower that resumes, too sudden for the arena to give way.

| Thresholds for `mmap` and trimming | Resident in each third of a night of 30 times memory, MiB |
|---|---|
| glibc's own | 115, 124, 130 |
| 4 MB and 1.5 MB | 114, 126, 129 |
| 128 KiB for both | 103, 111, 118 |
| **128 KiB and 1 MiB (kept)** | 108, 118, 123 |

Trimming at 128 KiB was landed first, and cost encrypted pairs a quarter of their speed (2.9 to 3.4 GB/s through the mount, against 4.2
to 4.5), probably because TLS's buffers went back to the kernel after each write. At 1 MiB there is no difference.

Four arenas with 4 MB thresholds saved less, and creates were 22 to 30% slower in one pair of runs.

A copy that nobody has used for a second now drops its state in the data plane, about 340 of its 900 bytes. It is dropped only when
the table has the sole reference, so no task can be left with a stale one. Sockets' queues are read with `SO_MEMINFO` and counted
like the heap. Fixing their size would have cost speed on long links (reasoned).
