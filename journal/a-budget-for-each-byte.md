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
