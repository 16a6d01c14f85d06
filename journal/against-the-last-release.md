# Against the last release

On the night of real scans the image comes about a third sooner and fewer bytes are sent, but the firing is later. Flat out, writers stall less.
**The flat-out night is slower on fresh servers, its last image comes two to four times as late, and it and the paced night send more bytes.**

All runs were on virtual machines with 32 AMD EPYC cores, old and new in turn, three times each. Figures are in the order of the runs.

## f69eea6 and 073bde7

Both builds got the new telescope's programs, by `weir bench night --weir`. The new build had [two switches](requests-for-a-committed-file.md#the-same-at-1600-chunks) added, with nothing switched off.
Real scans ran on all cores with `--scan-rounds 1 --scan-seconds 3`, and the rest with `--cores 8`. The cores waited for their host for 65, 23 and 47 s in the old runs, and for 23, 49 and 55 s in the new.
The processor's family was not recorded. Bold is worse than the release.

| Real scans | f69eea6 | 073bde7 |
|---|---|---|
| Last close to the firing, s: listed | 0.16, 0.09, 0.09 | **0.21, 0.21, 0.18** |
| Sorted | 0.10, 0.06, 0.13 | **0.20, 0.16, 0.17** |
| Shuffled | 0.14, 0.11, 0.18 | **0.24, 0.32, 0.26** |
| Pool | 0.35, 0.25, 0.21 | 0.30, 0.23, 0.40 |
| Last close to the image, s: listed | 2.42, 1.54, 1.98 | 1.43, 1.50, 1.27 |
| Sorted | 1.98, 1.94, 2.14 | 1.32, 1.51, 1.28 |
| Shuffled | 2.27, 2.08, 2.89 | 1.39, 1.58, 1.45 |
| Pool | 0.64, 0.62, 0.47 | 0.46, 0.46, 0.59 |
| Firing to image, times tmpfs: listed | 17, 16, 20 | 12, 13, 8.7 |
| Sorted | 16, 22, 20 | 11, 16, 10 |
| Shuffled | 21, 21, 28 | 10, 18, 14 |
| Pool | 17, 22, 13 | 8.5, 14, 12 |
| Close to EOF, p99, ms | 256, 356, 188 | 235, 226, 346 |
| Longest create, s | 1.31, 1.10, 1.35 | 1.18, 1.35, 0.97 |
| Bytes sent for each written | 1.14, 1.11, 1.07 | 1.01, 1.01, 1.01 |
| CPU-s/GB | 234, 203, 222 | 208, 227, 211 |

| | f69eea6, cold | 073bde7, cold | f69eea6, warm | 073bde7, warm |
|---|---|---|---|---|
| Flat out, GB/s | 0.87, 0.87, 0.89 | **0.63, 0.87, 0.78** | 0.89, 0.84, 0.90 | 1.00, 0.84, 0.91 |
| CPU-s/GB | 8.1, 8.1, 7.9 | **11.4, 8.2, 9.2** | 7.8, 8.4, 7.7 | 7.0, 8.2, 7.7 |
| Last close to last image, s | 0.47, 0.41, 0.52 | **1.85, 1.25, 1.55** | 0.48, 0.39, 0.52 | **1.20, 1.04, 1.28** |
| Close to EOF, p99, s | 0.52, 0.49, 0.55 | **2.20, 1.27, 1.37** | 0.62, 0.59, 0.73 | **0.99, 1.04, 1.26** |
| Longest writer stall, ms | 118, 140, 211 | 101, 38, 57 | 187, 239, 226 | 39, 31, 29 |
| Bytes sent for each written | 1.01, 1.00, 1.00 | **1.16, 1.14, 1.18** | 1.00, 1.01, 1.01 | **1.14, 1.20, 1.17** |
| Resident at the end, MiB | 684, 620, 678 | **1,081, 1,017, 1,089** | 997, 1,044, 1,030 | 1,077, 1,079, 1,077 |
| Paced: last close to last image, s | 1.23, 1.44, 0.56 | 0.91, 1.16, 0.76 | 0.95, 1.04, 0.51 | 0.79, 1.30, 1.48 |
| Times sooner than staged | 3.2, 2.7, 7.4 | 3.8, 3.8, 4.4 | 4.5, 4.1, 8.7 | 4.3, 3.2, 3.5 |
| CPU, times staged | 2.2, 2.2, 2.0 | 2.5, 2.2, 2.3 | 2.1, 2.0, 1.7 | 2.3, 2.1, 1.8 |
| Longest writer stall, ms | 27, 25, 23 | 21, 25, 26 | 38, 40, 30 | 21, 25, 22 |
| Bytes sent for each written | 1.00, 1.00, 1.00 | **1.07, 1.08, 1.07** | 1.01, 1.00, 1.00 | **1.07, 1.07, 1.08** |

[An earlier comparison](sending-each-byte-once.md) found the cold flat-out night level. Why it is not here is unknown.

f69eea6 refuses the pipeline file of today's `small-files` and `latency`, so these have no old runs beside them. The next section has older ones.

| 073bde7 | Under `weir run` | Through the mount |
|---|---|---|
| Small files a second (MooseFS made 1,300, 1,440, 1,220) | 3,860, 4,160, 3,000 | 3,830, 4,040, 4,220 |
| A small record: p50; p99, µs | 124, 119, 145; 550, 306, 425 | 133, 139, 159; 403, 293, 432 |
| Close to EOF at half of capacity, p99, ms | 8.6, 7.5, 12.8 | 7.8, 8.1, 11.9 |
| That load, GB/s | 0.96, 1.01, 0.71 | 1.22, 1.05, 1.11 |

### A scan after a pause

The night of real scans was changed to have two scans, read shuffled, and run once with no gap and once with 144 s. The pause did not slow the second scan.

| First scan; second, s | To the firing | To the image | Longest create |
|---|---|---|---|
| Back to back | 0.22; 0.34 | 1.42; 0.95 | 0.87; 1.09 |
| 144 s apart | 0.21; 0.24 | 0.83; 0.74 | 0.83; 0.36 |

## f69eea6 and 56322f1

This machine and the next were of family 25. [The likely causes](gathering-a-scan.md#what-it-cost-the-flat-out-night) of the slower flat-out night were not proven.
Both builds got the new telescope's programs, by `weir bench night --weir`. Everything but the real scans ran with `--cores 8`.
The machine's cores waited for their host for 2, 10 and 141 s in the old runs, and for 6, 80 and 263 s in the new. So only the first pair is a fair one for
times, most of all in the real scans. The counts of bytes are steady.

| | f69eea6 | 56322f1 |
|---|---|---|
| Flat out, cold, GB/s | 1.06, 1.01, 0.82 | **0.59, 0.72, 0.66** |
| Flat out, warm, GB/s | 1.14, 0.99, 0.89 | **0.79, 0.87, 0.69** |
| Flat out, cold: CPU-s/GB | 6.9, 6.9, 8.2 | **12.9, 10.0, 10.5** |
| The same: bytes sent for each written | 1.01, 1.01, 1.01 | **1.84, 1.85, 1.87** |
| The same: last close to last image, s | 0.34, 0.37, 0.44 | **1.6, 2.0, 2.2** |
| The same: resident at the end, MiB | 641, 712, 583 | **1,060, 1,080, 1,080** |
| The same: longest writer stall, ms | 151, 158, 179 | 58, 57, 39 |
| Paced: last close to last image, s | 0.70, 0.76, 1.01 | 0.60, 0.53, 1.52 |
| Paced: CPU, times staged | 2.2, 2.0, 1.8 | 2.3, 2.4, 1.8 |
| Paced: bytes sent for each written | 1.00, 1.00, 1.00 | **1.22, 1.25, 1.27** |
| Paced: resident at the end, MiB | 320, 322, 368 | **508, 495, 491** |
| Real scans, last close to image, s: listed | 1.36, 1.68, 4.53 | 1.13, 1.24, 6.75 |
| Sorted | 1.53, 1.55, 5.63 | 1.15, 1.32, 8.24 |
| Shuffled | 1.69, 1.98, 6.92 | 1.06, 7.73, 6.51 |
| Pool | 0.50, 0.53, 1.80 | 0.31, 0.51, 0.50 |
| Real scans: longest create, s | 0.90, 1.13, 2.30 | **1.88, 7.07, 5.99** |
| Real scans: bytes sent for each written | 1.09, 1.11, 1.07 | **1.40, 1.44, 1.60** |
| Real scans: CPU-s/GB | 170, 192, 369 | **205, 373, 426** |
| Small files a second | 2,500, 2,330, 1,630 | 3,950, 3,300, 2,620 |
| A small record, p99, µs | 236, 231, 418 | 239, 246, 480 |
| Half of the capacity of four pairs with files of 16 MB, GB/s | 1.26, 1.02, 0.83 | **0.81, 0.78, 0.59** |
| Close to EOF at that lower load, p99, ms | 6.8, 7.0, 7.6 | 4.8, 4.7, 9.0 |
| `stat` through the mount, % of bare FUSE | 68, 74, 77 | **58, 57**, 80 |
| The same for missing names | 47, 59, 72 | **29, 35, 47** |

## f69eea6 and 0f68457

A second machine, whose host was quiet. Missing names were back at 53, 54 and 77% of bare FUSE, after 580be27.

| Four pairs at 64 KiB, GB/s (CPU-s/GB) | f69eea6 | 0f68457 |
|---|---|---|
| Plain | 4.25 (1.6), 4.05 (1.6), 3.76 (1.7) | **3.56 (2.0), 3.87 (1.8), 3.57 (1.8)** |
| Encrypted | 2.14 (3.0), 1.90 (3.3), 2.13 (3.1) | 2.71 (2.7), 2.14 (3.0), 1.72 (3.0) |

`bench/programs/run.py` was started three times with a limit of 95 s. One run took 92 s, and the other two were cut off before they printed anything.
The old build was not run. [An earlier comparison](programs-that-seek.md#figures) has both.

## The figures published with 0.3.0

From three runs of `weir bench all --cores 8` at commit c19926b on each of two virtual machines with 32 AMD EPYC cores. A range covers all three runs,
and each ratio is taken within one run. A figure is bold if any run missed its goal.

- **A** is of family 25, without AVX-512, and ran nothing else.
- **B** is of family 26. Fault tests ran on its other cores, and SST was up to 30% slower there than it had been with less beside it, so its ratios to SST may flatter weir.

| Four pairs: GB/s (median CPU-s/GB) | A, 4 KiB calls | A, 64 KiB | A, 1 MiB | B, 4 KiB | B, 64 KiB | B, 1 MiB |
|---|---|---|---|---|---|---|
| weir, plain | 4.1 to 5.0 (1.4) | 4.8 to 5.4 (1.4) | 4.4 to 4.8 (1.4) | 9.6 to 10 (0.73) | 11 to 12 (0.62) | 11 to 12 (0.66) |
| weir | 2.1 to 2.7 (2.7) | 2.6 to 2.9 (2.4) | 2.5 to 2.7 (2.4) | 6.8 to 7.3 (1.0) | 7.5 to 8.7 (0.88) | 7.3 to 8.6 (0.92) |
| weir, mount, plain | 0.17 (36) | 1.6 to 1.8 (3.9) | 3.6 to 3.7 (1.8) | 0.23 to 0.28 (22) | 2.8 to 3.3 (2.0) | 7.3 to 8.1 (0.91) |
| weir, mount | 0.16 to 0.18 (36) | 1.4 to 1.6 (4.6) | 1.7 to 1.9 (3.2) | 0.27 to 0.30 (21) | 3.0 to 3.2 (2.1) | 6.1 to 6.5 (1.1) |
| ADIOS2 SST, one copy | 2.4 to 2.9 (2.0) | 3.6 to 3.8 (1.7) | 3.8 to 4.5 (1.5) | 4.7 to 4.8 (1.2) | 6.0 to 6.6 (0.96) | 6.4 to 7.0 (0.88) |
| CAPIO, one copy, estimated | 1.0 to 1.4 | 0.91 to 1.3 | 1.1 to 1.6 | 2.1 to 2.6 | 1.9 to 2.3 | 2.4 to 2.9 |
| MooseFS | 0.088 to 0.10 (49) | 0.34 to 0.45 (15) | 0.35 to 0.40 (15) | 0.13 to 0.14 (32) | 0.50 to 0.56 (10) | 0.48 to 0.64 (10) |
| Bare chain | 0.24 to 0.29 (20) | 2.2 to 2.6 (2.6) | 3.7 to 4.3 (1.8) | 0.36 to 0.53 (11) | 3.9 to 4.5 (1.5) | 7.3 to 8.1 (0.94) |
| Staged | 2.0 to 2.5 (1.8) | 5.5 to 6.8 (0.55) | 7.2 to 7.9 (0.49) | 2.4 to 3.0 (1.3) | 7.8 to 9.8 (0.43) | 5.9 to 12 (0.32) |
| TCP | 4.7 to 6.1 (1.0) | 6.6 to 8.3 (0.59) | 8.9 to 12 (0.43) | 10 to 11 (0.58) | 14 to 17 (0.38) | 18 to 22 (0.28) |
| Plain, times SST; the goal is 2 | **1.68 to 1.73** | **1.24 to 1.44** | **1.03 to 1.17** | 2.06 to 2.07 | **1.82 to 1.94** | **1.65 to 1.70** |
| Encrypted, times SST; the goal is over 1 | **0.86 to 0.94** | **0.69 to 0.74** | **0.54 to 0.70** | 1.4 to 1.5 | 1.3 | 1.1 to 1.3 |
| Encrypted, times MooseFS; the goal is 2 | 21 to 31 | 5.8 to 7.8 | 6.1 to 7.8 | 49 to 54 | 15 | 12 to 15 |
| Encrypted, times CAPIO's estimate; the goal is 2 | **1.5 to 2.4** | 2.0 to 2.9 | **1.5 to 2.4** | 2.6 to 3.3 | 3.5 to 4.0 | 2.6 to 3.2 |
| Mount, plain, times the bare chain; the goal is 0.8 |  | **0.61 to 0.81** | 0.82 to 0.99 |  | **0.71 to 0.73** | 0.93 to 0.99 |

| | A | B | Goal |
|---|---|---|---|
| Encrypted pairs out of one node, at any size of call | **2.1 to 2.9 GB/s** | 6.8 to 8.7 GB/s | 3 |
| CPU-s/GB of plain pairs at 1 MiB, times SST's | 0.90 to 1.00 | 0.71 to 0.76 | 1 or less |
| Paced night, last close to last image | 0.62 to 0.99 s | 0.073 to 0.23 s |  |
| The same, times sooner than staged | **3.4 to 5.7** | 12 to 34 | 10 |
| The same, times the work on the last scan | **6.5 to 10** | **1.3 to 3.4** | 1.1 |
| The same, times the work left at the last close | 1.1 to 1.2 | 1.2 to 1.3 |  |
| Paced night, longest writer stall | 20 to 25 ms | 14 to 22 ms |  |
| Flat-out night on fresh servers | 0.88 to 1.0 GB/s | 1.6 to 1.8 GB/s |  |
| The same, staged | 2.8 to 3.2 GB/s | 1.5 to 2.2 GB/s |  |
| Flat-out night, CPU-s/GB | 7.2 to 8.2 | 4.0 to 4.4 |  |
| Flat-out night, longest writer stall | 130 to 190 ms | 57 to 140 ms |  |
| Bytes sent for each written, in both nights | 1.00 to 1.03 | 1.00 to 1.01 | 1.1 |
| A night on capped links: the least time that they allow, as a share of the night | **80 to 86%** |  | 90% |
| The same: bytes sent for each written | 1.01 |  | 1.1 |
| A small record to a remote reader, p50 | 110 to 140 µs | 91 to 140 µs | 200 |
| The same, p99 | 210 to 290 µs | **230 to 6,200 µs** | 1,000 |
| Close to remote EOF at half of capacity, p99 | **6.3 to 7.3 ms** | 2.9 to 4.1 ms | 5 |
| Reading again under `weir run`, as a share of tmpfs | 160 to 288% | 275 to 429% | 80% |
| The same through the mount | **75 to 78%** | **64 to 68%** | 80% |
| Small files a second | 2,100 to 2,300 | 3,700 to 4,200 |  |
| The same, times MooseFS | **1.6 to 1.8** | **1.6 to 1.9** | 2 |
| Creates a second on one node | **3,700 to 5,600** | **6,400 to 6,800** | 10,000 |
| Creates a second into one directory | **3,500 to 4,200** | 5,000 to 5,200 | 4,000 |
| Listing 50,000 names | 0.090 to 0.11 s | 0.057 to 0.079 s | 0.2 |
| The same with `stat` on each | 3.2 to 4.0 s | 2.4 to 2.5 s | 5 |
| `stat` calls a second on growing files under `weir run` | 16 to 18 million | 30 to 31 million | 10 times CAPIO: 0.18 million |
| The same through the mount | **23,000 to 26,000** | 36,000 to 37,000 | 2 times CAPIO: 35,500 |
| That as a share of bare FUSE | **61 to 75%** | 99 to 108% | 80% |
| The same share for missing names | **44 to 56%** | 87 to 99% | 80% |
| Size lag, p99 | 0.33 to 0.35 s | 0.27 to 0.35 s | 1 |
| A night of 20 times memory whose readers only read: writers' share of their limit | 133 to 172% | 153 to 164% | 80% |
| The same when the readers also write | **70 to 102%** | 89 to 126% | 80% |
| A night of 100 times memory with `keep` rules: spilled besides its images, as a share of the night | **183 to 184%** | 0% | 0% |
| The same: its speed, at a pace of 0.5 GB/s | 0.27 to 0.29 GB/s | 0.50 GB/s |  |
| The same: resident memory in its first third, with a cap of 64 MiB | 128 to 130 MiB | 118 to 120 MiB | Under 160 |
| The same in its last third | **137 MiB** | **129 to 130 MiB** | Flat |

On A, the readers of `retention` cannot keep that pace even with no disk, so they fall behind for good and both products spill. With
`--pace 75MB`, which makes 0.3 GB/s, they kept up in three runs of a slightly earlier commit, and only the images spilled. Memory rises with the catalog, which keeps freed names.

| Commands on 3 nodes of A, ms | 1,000 files | 20,000 files |
|---|---|---|
| `weir run -- true` | 8.0 to 8.8 | 6.4 to 8.2 |
| `weir status` | 9.3 to 11 | 7.8 to 9.7 |
| `weir ls` of one file | 11 to 13 | 9.5 to 11 |
| `weir ls` of all | 26 to 27 | 160 to 190 |
| `weir why` | 14 to 15 | 12 to 13 |
| `weir wait` | 7.4 to 9.2 | 7.0 to 8.4 |
| `weir down` | 46 to 92 | 200 to 260 |
| `weir up` again | 560 to 1,300 | 970 to 1,200 |
| `cp -r` in, for each file | 1.4 to 1.6 |  |
| The same, until `save_to` has it | 1.5 to 1.8 |  |
| `cp -r` out on another node, for each file | 0.56 to 0.59 |  |
| `ls -lR` on another node, for each file | 0.18 to 0.24 |  |
| `rm -r`, for each file | 0.82 to 1.0 |  |
