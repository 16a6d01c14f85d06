# A budget for each byte

## The problem

Four pairs were to make twice SST's speed, and 1.5 times with encryption. Tuning had [stopped paying](the-cost-of-a-byte.md), and
[direct windows](straight-into-memory.md) lost. Those judgments rested on profiles of a crowded machine, of the family on which weir does best.

`bench/budget.py` sorts a profile into kinds of work, for each GB that crosses loopback. All 8 cores are busy, so speed is the inverse of the total.

## The budget

One run each, at 64 KiB, on a quiet VM of AMD EPYC family 25, at 6408b06. The model is a C program with the fewest copies that two
nodes allow, in one process, with no catalog or mount. First touches of memory are left out: they came to 0.05 to 0.08 for all but the model, which makes its own before it starts.

| CPU-s/GB | The model | weir, plain | weir | weir, mount, plain | SST |
|---|---|---|---|---|---|
| The programs' own work | 0.15 | 0.08 | 0.07 | 0.16 | 0.08 |
| The programs' copies | 0.18 | 0.13 | 0.09 | 0 | 0.29 |
| The servers' copies and checksums | | 0.28 | 0.49 | 0.32 | |
| The kernel's copies | 0.15 | 0.27 | 0.21 | 0.42 | 0.31 |
| The cipher | | | 0.37 | | |
| Wake-ups | 0.04 | 0.16 | 0.15 | 1.59 | 0.27 |
| The rest of the kernel, mostly TCP | 0.20 | 0.33 | 0.39 | 1.37 | 0.66 |
| The catalog, and all the rest | 0.01 | 0.17 | 0.23 | 0.68 | 0.25 |
| Total | 0.73 | 1.42 | 2.00 | 4.54 | 1.86 |
| Sleeps for each MB | 1.4 | 8.7 | 9.0 | 99 | 6.0 |
| System calls for each MB | 36 | 73 | 78 | 219 | 72 |

The model's first row includes its checksums and the writer's copy, and its second the filling of its memory, so it reports 0.62 itself.

SST made 3.1 to 3.7 GB/s, with a fifth of the cores idle. So twice SST is about 7 GB/s, and allows 1.0 CPU-s/GB at weir's use of the cores; 1.5 times allows 1.3.

- **Plain** has to lose 0.4. The rings are the only part that the model shows to be needless: one copy into a reader's ring (0.12), about half of the 0.16 that copies out of a writer's and
  checksums, and most of the wake-ups (0.12). That is 0.32 if a window were free. So the best case for direct windows is about 1.1, or 1.7 times SST.
- **Encrypted** has to lose 0.7. The cipher is 0.37, and a kernel without TLS of its own must copy what it sends. The model with only the cipher added is already 1.0.

## Did direct windows lose for a reason that can be mended?

In part. On fresh servers they lost to small pages and first touches, which a server that touched all of its memory at its start would avoid, at 3 CPU-s for each GB of it. But that build was also
measured warm: writes gained nothing, and reads a tenth to a fifth, which agrees with the budget. The three faults that its entry lists remain, so it was not built again.

## TLS without its copies

Both providers that rustls ships [were tried before](the-cost-of-a-byte.md#another-library-for-aes). Family 25 does show VAES, so `ring` is what runs there. Its unbuffered interface was built twice.
In 0.23 that still copies each record into a vector, both ways (cbea66e). Only the pre-release 0.24.0-dev.2 encrypts from the arena and decrypts in place (bf2f9af).

| Four encrypted pairs, GB/s, in turn | tokio-rustls | Unbuffered |
|---|---|---|
| 0.23, 4 KiB | 2.17, 2.83, 2.86 | 3.06, 2.78, 2.74 |
| 0.23, 64 KiB | 2.99, 3.37, 3.20 | 3.15, 3.38, 3.30 |
| 0.23, 1 MiB | 2.90, 2.88, 3.11 | 2.89, 3.14, 3.19 |
| 0.23, 64 KiB on 2 cores | 1.01, 1.03, 1.09 | 1.12, 1.20, 1.15 |
| 0.23, a small record's p99, ms | 0.26, 0.37, 0.26 | 0.77, 0.30, 0.58 |
| 0.24, 64 KiB, on another machine | 2.60, 2.87, 2.75 | 3.26, 3.37, 3.14 |
| The same, in the profiled run | 3.22 | 3.37 |

**tokio-rustls stays.** 0.23 gains 3%, or a tenth on 2 cores, for 250 lines of plumbing, and its slowest 1% was no better. 0.24 gains 5 to 19%, and made 0.85 to 1.0 times SST. That does not pay for a pre-release
of the library that guards the cluster; it is worth taking once it is released. Its profile shows why it gains no more: the servers' copies fell only from 0.34 to 0.29.
Those that went were of hot bytes, and the arena has still to be read from memory.

## The mount alone

The goal is 0.8 of the bare chain at 64 KiB, and three runs gave 0.68 to 0.71. Two thirds of its CPU time is the kernel's, outside any copy. A call on each side puts the program and a thread of the mount to sleep, so
64 of the 99 sleeps for each MB are FUSE's own. The bare chain has those too, but it has a mount and one thread for each program, where a node's programs share one queue and eight threads. That it wakes more cheaply for that is reasoned.

The fall from 0.3.0's best figures was looked for in counts of system calls, thread by thread. They are the same for both builds, but for one `pread` for each request, which [io_uring's rule](io-uring.md) has since added.
0.3.0's own figures on this family ran from 0.61 to 0.90. No cause was found.

| Option, in 1bd9466; files of 60 MB | GB/s |
|---|---|
| None | 1.29, 1.87, 1.56 |
| A fast writer's calls are sent together each millisecond, with no wake-up for each (757760e). The rows below include it | 1.50, 1.68, 1.46 |
| Calls of 64 KiB go to the arena past the caches | 1.35, 2.00, 1.54 |
| Four threads | 1.55, 1.91, 1.37 |
| Both | 1.69, 1.98, 1.64 |
| Threads linger as they do for small calls | 1.34, 1.43, 1.32 |
| The bare chain | 2.97, 2.71, 2.44 |

The first was the best hope. It cut the sleeps from 99 to 83, and gained nothing, in this series or in one with files of 150 MB. Only two changes together gained in every run, and neither did alone.
Half the threads would cost every other load, and would still miss the goal. None was kept.

## The paced night

The night of 1.09 GB took 23 CPU-s, and the staged run 10. The goal of 1.2 times leaves weir 2 CPU-s more than that.

| Beyond the programs' own work, both runs together | CPU-s |
|---|---|
| The catalog | 3.1 |
| Copies, checksums and the cipher, for 2.3 GB sent | 3.8 |
| Wake-ups | 1.4 |
| The rest of the kernel, with the staged run's file system | 3.0 |
| First touches, and the rest | 1.2 |

**Polling was a wrong guess.** The whole night made 5,300 calls of `sched_yield`, which is some milliseconds. Threads linger only in a long run of short waits, and a paced night has none.

Each raw byte crosses the network twice, for its second copy and its product's. At the flat-out price of 2.0 CPU-s/GB that is 4.6 CPU-s, and at the model's with a cipher 2.3, so the goal is out of reach with no catalog at all.
The catalog's share is for 430 files of about 5 MB: a trace showed 20,000 messages and 4,800 syncs, as five voters share these cores. It goes with the number of files, and real chunks are 30 times as large.

On a host that takes idle memory back from its guest, first touches were a third of the night's CPU. A server pays for them once.
