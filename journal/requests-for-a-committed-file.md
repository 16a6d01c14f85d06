# How few requests a committed file needs

## The problem

An imager lists 1,600 files of 100 KB that are already on its node, and reads each. That took 0.5 to 0.9 s against 0.04 on tmpfs, and the goal is 3 times tmpfs.
Counting the reader's sleeps gave five requests a file: LOOKUP, OPEN, READ, the READ that finds the end, and FLUSH. On this VM each costs 50 to 75 µs, and tmpfs needs 25 for the whole file.

Unless said otherwise, times are from a 32-core VM at a load of 20 to 60, so trust the counts and the ratios.

## Options

| Option | Requests a file | 1,600 files, ms | Verdict |
|---|---|---|---|
| Direct reads, as before | 5 | 720 to 770 | A read into a buffer of 1 MiB pins and dirties all of it, twice a file: a quarter of the CPU |
| No FLUSH | 4 | 500 to 740 | Kept, where there can be no ring and a failed read fails the task |
| The same, with a thread that stays awake for such reads | 4 | 300 to 470 | Not needed with the next |
| The page cache, with attributes kept from the LOOKUP | 3 | 280 to 400 | Kept |
| And the bytes handed to the kernel with the OPEN | 2 | 280 to 410 | Kept, up to 256 KiB. Level with the last on a loaded host, and a quarter faster with 8 threads |
| Let the kernel remember files' names too | 1 | | Reasoned. `stat` would never reach the server, so a process that starts after a rewrite elsewhere could see the old size |
| READDIRPLUS, and fill the cache in the background | 2 | | Reasoned. It takes the copy off the reader's path but puts 1,600 lookups on it, and does nothing for a pool of threads |

The goal is missed: two requests alone cost more than it allows.

Keeping attributes needed a trick. `fuser` gives a LOOKUP's answer one field for the node id and the inode number, so a committed file's id is its inode number whenever that is free.
Every use of a path still reaches the server, and renews them. A file that is whole on the node no longer waits for its holders to hear of the handle.

## What went wrong

Without FLUSH, `close` no longer said that a lock was about to go, and the next caller could be refused. A conflict with a read-only handle's lock now waits for requests that are on their way.
Such a handle's record lock ends with its last descriptor, and not its first.

## Real programs

Seconds, three runs in turn, with the files on the reader's node. Every goal is missed.

| | tmpfs | f69eea6 | Now | Goal |
|---|---|---|---|---|
| Reading a zarr store of 2,048 chunks | 0.13 to 0.58 | 1.8 to 2.5 | 0.94 to 1.4 | 2 times tmpfs |
| Spectra from a mapped cube of 128 MiB | 0.017 to 0.025 | 0.15 to 0.19 | 0.17 to 0.20 | 2 |
| Opening a MeasurementSet 20 times | 0.018 | 0.16 to 0.17 | **0.94 to 0.95** | 3 |

The last got slower when shared locks began to hold between nodes. casacore takes 100 read locks, each now a logged entry, which is half of the time. The rest is bringing
views up to date after each, and the private node ids of files that are opened under a lock. A node could keep a shared lock for a moment after its last use. That was not built,
since readers that come back at once would then starve a writer on another node.

The cube is 1,024 page faults, each waiting for 128 KiB. Handing the kernel up to 16 MiB ahead of a dense reader, from four threads, made 0.14 to 0.17 s (3773812).
That is too little for 90 lines. `MADV_HUGEPAGE` would fetch 4 MiB a fault, and so read 30 times too much of a real cube (reasoned).

## On an idle machine

Eight cores of another, slower VM, three runs in turn with f69eea6. "Far" is a node that may have to fetch the files.

| | tmpfs | f69eea6 | Now | Now, without `turns.rs` |
|---|---|---|---|---|
| 1,600 files, shuffled, ms | 145 to 233 | 830 to 1,200 | 740 to 905 | 810 to 915 |
| The same with 8 threads | 29 to 49 | 144 to 242 | 140 to 248 | 142 to 173 |
| zarr, s; far | 0.18 to 0.29 | 1.9 to 2.7; 2.3 to 2.9 | 1.2 to 1.4; 2.0 to 2.2 | 1.2 to 1.6; 2.0 to 2.4 |
| Spectra | 0.017 to 0.023 | 0.15 to 0.17 | 0.15 to 0.19 | 0.17 to 0.19 |
| Opening a MeasurementSet | 0.030 to 0.037 | 0.17 to 0.19 | **0.74 to 0.80** | 0.75 to 0.85 |
| The mount alone at 64 KiB, times the bare chain | | 0.81 to 0.90 | **0.71 to 0.85** | |
| Small files a second | | | 2,000 to 2,300 | 2,000 to 2,540 |

So going from five requests to two bought only a fifth here, and nothing with threads. I had expected half. Filling pages probably takes most of what the requests did.

## Polling and eager futures, on a night of many tasks

`weir bench night --only scans --scan-chunks 400 --scan-rounds 1 --scan-seconds 2 --cores 8` on an idle machine, three runs, with each switched off in turn.

| | CPU-s/GB | Last close to image in listed order, s | With 8 threads |
|---|---|---|---|
| Both | 165, 149, 195 | 0.40, 0.39, 0.66 | 0.22, 0.21, 0.11 |
| Without `turns.rs` | 155, 150, 175 | 0.35, 0.33, 0.40 | 0.21, 0.23, 0.29 |
| Without `eager.rs` | 174, 160, 188 | 0.52, 0.47, 0.54 | 0.30, 0.28, 0.35 |

`eager.rs` pays. `turns.rs` does not pay on this night: it burns up to a tenth more CPU and the image comes about an eighth later, probably because one thread then takes the copies and the RELEASEs too.
It stays because without it the zarr store took 2.0 to 2.4 s in place of 1.0 to 1.4 on the loaded host. On the idle one that gain was only a sixth, so its case is weak.

For four pairs at 64 KiB through the mount alone, f69eea6 made 0.61 to 0.67 of the bare chain on that machine, against a goal of 0.8. Four threads made 1.60 to 1.97 GB/s,
sixteen 1.45 to 1.88, and eight without `turns.rs` 1.20 to 1.92, where f69eea6 made 1.46 to 1.96. None was kept.

### The same at 1,600 chunks

073bde7 with `--scan-rounds 1 --scan-seconds 3`, on all 32 cores of an idle machine, three runs in turn. Without `turns.rs`, no thread stands aside or lingers. Without `eager.rs`, every future is spawned.

| | CPU-s/GB | Last close to image, s: listed | Sorted | Shuffled | With 8 threads |
|---|---|---|---|---|---|
| Both | 208, 227, 211 | 1.43, 1.50, 1.27 | 1.32, 1.51, 1.28 | 1.39, 1.58, 1.45 | 0.46, 0.46, 0.59 |
| Without `turns.rs` | 210, 224, 226 | 1.37, 1.33, 1.43 | 1.35, 1.55, 1.32 | 1.44, 1.52, 1.58 | 0.46, 0.64, 0.64 |
| Without `eager.rs` | 248, 228, 226 | 2.02, 1.66, 1.92 | 1.86, 1.67, 1.90 | 2.19, 1.86, 1.74 | 0.45, 0.66, 0.55 |

`eager.rs` pays: without it, one thread's image comes about 30% later. **`turns.rs` does not pay on this night.** Every range overlaps, so it costs nothing here either, and zarr remains its only case.

## Copying on other cores

A profile of 1,600 gathered files gave, in µs a file: the copy into the page cache 80, LOOKUP 42, OPEN without the copy 41, RELEASE 10, and dropping the pages 38 on another core. Half of each
request is the wake-up of the reader's core. The reader spent 150 to 200 in `open` and 25 in its reads.

| Option | Verdict |
|---|---|
| The listing gives the kernel the node ids, and three threads copy (80b8c63) | Kept |
| The same with one thread | Worse than none: the reader catches it up, and waits |
| Copy before the firing | The kernel takes pages only for a node id that it has looked up, and a growing file's id is not its committed one. A scan's files all commit within a moment of the firing |
| Let the kernel remember the names, which would leave one request | Reasoned to reach about 3 times tmpfs. `stat` would then never come here, and a process that starts just after a rewrite on another node could be told the old size. `weir run` could clear them for its own tasks, but nothing can for others |
| No OPEN | The kernel does without it only for a whole mount |
| Passthrough to a memory file | It needs root |
| The library opens the file by itself | Not built. Every call on its descriptor would have to be imitated |

Shuffled, on four cores of an idle VM, three runs of four scans each, median ms of each run:

| tmpfs | No copying ahead | Three threads | One thread |
|---|---|---|---|
| 52, 63, 67 | 294, 373, 360 | 234, 335, 315 | 411, 304, 423 |

That is 10 to 20% sooner, and **still 4.5 to 5.3 times tmpfs, against a goal of 3**. I had expected a third. Single scans ranged from 225 to 416 ms, and the later ones gained least, probably
because the copies, the dropping of pages and the pruning of node ids then share four cores with the reader. Every listing now uses READDIRPLUS, which took 16.0 ms to 17.0 for 8,000 names.
