# Gathering a scan

## The problem

A real scan has 1,600 chunks. weir had been tuned on four, and both of its aids switched themselves off above 16 growing files. So an imager
fetched every byte after the firing, one round trip a file unless it read in listed order, while its link had been idle for the whole scan.

The benchmark came first: `weir bench night --only scans`, and `night` in `bench/scale`. With it, f69eea6 took 2.1 to 2.9 s from the last close
to the image on 50 hosts in listed or sorted order, and 6.9 to 8.5 s shuffled. Plain TCP moved the same 160 MB in 0.4 s, and imaging on tmpfs took 0.07 s.

## Who gathers

| Option | |
|---|---|
| Every node that waits | 300 nodes that each read a part would each pull it all |
| The home serves only the first to ask | Reasoned: 480,000 refusals a scan, and 90,000 connections |
| Guess the next directory from strides (f69eea6) | A scheduler has no stride |
| One node of each step, chosen by a lock on the directory (kept) | One log entry for each waiting task. The locks were there already, and end with their node |

The others are sent more as they open more: a quarter of the square of their opens. A linear rule fails a shuffled reader, for whom a few files
fetched ahead are nearly all misses. With the square, 5 opens cost 6 more files, and 80 have the whole scan asked for. A task that knows better says `--will-read`.
Nothing is remembered for a task until its third open, or 240 listings of 50,000 names would each have had a table.

## Second copies or a cache

Commit `7fdad2d` has both, chosen by a variable. 50 hosts of two cores, one night each, before the work on the page cache below:

| | As a cache | As second copies |
|---|---|---|
| 1,600 of 100 KB: last close to firing, s | 0.15 to 0.22 | 0.16 to 0.27 |
| The same, to the image | 0.67 to 1.77 | 0.42 to 1.15 |
| The same, bytes sent for each written | 1.55 | 1.17 |
| 160 of 7.2 MB: last close to firing, s | 0.11 to 0.29 | 0.15 to 0.59 |
| Longest writer stall, both shapes | the same | the same |

We expected second copies to slow the writers, and they do not, since a task's `close` no longer waits for them. They delay the *commit*, by the time
that one link needs for everybody's tails, but the imager needs those bytes anyway. Their real fault is that a second copy cannot stop half way:
240 GB would land on the imager's disk. So both are kept. A file is offered for as a second copy if the largest of the last directory would fit in its share,
and the first directory is guessed at 64 MiB a file. Better would be an offer with a limit, which the home drops when the file outgrows it. That was [built later](sending-each-byte-once.md).

## A scan that does not fit

Nobody knows a growing file's size. Reserving room for each would have let one small scan block the next. So each growing file is asked for up to
an equal share of three quarters of the free room, and takes real room only when it commits. Whatever the order of reading, each open then starts with a hit,
and the room that it frees completes the next files.

**Wrong first try.** The share was divided by the rule's count. Files that the rule does not count each took a quarter of the room, evicted each other, and
crossed again. They now wait until no new name has come for 200 ms.

## With the bytes there, imaging was still slow

The first run with gathering took 1.1 s from firing to image, and 4 to 6 s for 1.15 GB that were already in the node's memory: slower than TCP.
**We guessed wake-ups.** A profile on those machines showed `post_alloc_hook`: the kernel was filling the page cache, and on a virtual machine a page that the guest
has never used costs about 13 µs. Nothing showed this on a warm machine. 800 files on 10 hosts, from firing to image, in the three serial orders:

| | s |
|---|---|
| Each file stored in the page cache at its open | 0.72 to 0.77; on a second run, 0.28 to 0.71 |
| Its pages dropped after its release, by a thread for each | 0.32 to 0.49 |
| Dropped in batches of 4 MiB, no copy before the store, and the gathering handle closed 2 s later (kept) | 0.20 to 0.37 |
| tmpfs | 0.03 |

What is left is a LOOKUP, an OPEN and a RELEASE for each file, about 0.3 ms there. Three times tmpfs would need `open` itself to avoid the kernel. Letting the kernel
remember the names would save only the LOOKUP, and a task that starts later could be shown a stale one.

## 500 hosts

One night of eight scans each, on the same hosts: `a470918` with every file offered for as a second copy, then f69eea6.

| Seconds from the last close | f69eea6 | a470918 |
|---|---|---|
| To the image: listed | 4.35, 1.79 | 0.81, 1.71 |
| Sorted | 2.61, 1.90 | 0.87, 1.13 |
| Shuffled | 10.5, 6.95 | 1.08, 1.59 |
| Pool | 2.87, 2.11 | 0.54, 0.75 |
| To the firing | 0.31 to 2.34 | 0.32 to 1.32 |
| Close to end-of-file, p50 and p99 | 0.21, 1.22 | 0.16, 0.22 |
| Longest create | 1.7 to 7.7 | 0.035 to 0.10; first scan 1.2 |

That is about three times sooner, where the goal was ten. Two thirds of what is left come before the firing: two commits in a row, each a burst of 1,600 at one
leader that shares its only core with eight programs and a tunnel. Two scans had a last end-of-file of about a second, for a cause that we did not find.

It sent 1.45 bytes for each written, against 1.17 on 50 hosts. Racks account for about 0.15. The rest is thought to be races for a second copy, which began after 0.1 s
at the end of each scan. Commits now wait longer before they race, and only the simulator has shown that this helps.

## What it cost: the flat-out night

The flat-out night of four chunks a scan now sends 1.85 bytes for each written, where it sent 1.01, and is about a quarter to a third slower.
**We guessed races for the second copy.** With trials off it sent 1.75, and with all races off 1.66, against 1.55 with both on: one run each on a
very busy host, so races are not the cause.

What follows was reasoned, and was [mostly wrong](sending-each-byte-once.md). Its imagers lag, so they are not yet waiting on a directory, and the strides that used to draw its copies to them are gone. And
ingest, whose `close` no longer waits, runs so far ahead that its copies are placed before any reader has shown where it will be. `--will-read` is meant for
the first, but the telescope does not use it. The second needs a home that may put off a copy until its reader is known, for as long as a commit can wait.

## Four times the imager's memory

`HOSTS=10 CHUNKS=400 bench/capped-night.sh` at `cfe461b`, one night on a crowded machine: links of 1,000 Mbit/s, an imager with 256 MiB, and scans of 1.07 GB in 400 chunks.

| Order | Firing to image, s | The scan's bytes, as a share of what the link carries in that time |
|---|---|---|
| Listed | 8.5 | 101% |
| Sorted | 3.7 | 231% |
| Shuffled | 8.7 | 98% |
| Pool | 2.9 | 292% |

The goal was 90%. A twelfth of a scan can be there at the firing, so 109% is the most that a cache allows. We expected that of every scan. The two faster ones must have had
more on the node. The likely cause, which we did not trace, is that homes prefer a recent reader for second copies, which put them on the imager's disk.
