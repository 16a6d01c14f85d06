# What 0.10.0 gains and costs beside 0.8.0

**A real scan's image comes in a fifth to a third of the time,** or in half for a pool of threads. The longest create takes under half as long, and there are two thirds more small files a second. Chunks of 150 MB and pairs move as fast as before.

**Three things are a little worse at the median, and none was traced to a commit.** End-of-file in real scans comes 12% later. Large chunks send 4% more bytes. Encrypted pairs at 1 MiB take 8% more CPU time.
Only for the bytes sent do the ranges not overlap, and [four more runs](#workers-and-large-chunks-again) did not repeat that figure. No run failed or hung.

Each pair of commits ran in turn, three times each unless said, as release builds, on a fresh virtual machine with 32 AMD EPYC cores of family 25.
Figures are in the order of the runs, and bold marks a median that is worse than the whole range beside it. The gains include whatever 0.9.0 gained.

## The release

The commands are the four of [0.9.0's first series](timing-0.9.0.md#the-first-series).

| | 7173be9 (0.8.0) | 984e478f |
|---|---|---|
| Waiting for the host, s | 1.1, 0.4, 0.8 | 1.1, 0.6, 0.5 |
| Real scans, last close to the image, s: listed | 1.90, 1.74, 1.91 | 0.36, 0.35, 0.41 |
| Sorted | 2.11, 1.84, 1.88 | 0.36, 0.53, 0.58 |
| Shuffled | 2.07, 2.08, 2.14 | 0.56, 0.40, 0.48 |
| Pool | 0.93, 1.07, 1.12 | 0.46, 0.66, 0.55 |
| Last close to the firing, s: listed | 0.38, 0.37, 0.38 | 0.21, 0.17, 0.20 |
| Sorted | 0.61, 0.60, 0.53 | 0.18, 0.20, 0.30 |
| Shuffled | 0.69, 0.67, 0.77 | 0.30, 0.24, 0.33 |
| Pool | 0.67, 0.77, 0.85 | 0.40, 0.49, 0.46 |
| Last close to the last end-of-file, s: listed | 0.04, 0.13, 0.12 | 0.12, 0.09, 0.11 |
| Sorted | 0.04, 0.10, 0.12 | **0.12, 0.13, 0.13** |
| Shuffled | 0.06, 0.13, 0.11 | **0.14, 0.11, 0.18** |
| Pool | 0.17, 0.32, 0.25 | 0.26, 0.30, 0.27 |
| Firing to image, times tmpfs: listed | 18.5, 18.0, 15.4 | 2.0, 2.3, 2.5 |
| Sorted | 19.9, 18.3, 17.8 | 2.5, 4.9, 3.8 |
| Shuffled | 18.7, 19.4, 18.4 | 3.8, 2.3, 2.0 |
| Pool | 17.4, 23.0, 19.0 | 4.0, 13.6, 6.2 |
| Imaging on tmpfs, ms: listed | 82, 76, 99 | 77, 76, 86 |
| Pool | 14.7, 12.7, 14.0 | 14.8, 12.8, 14.0 |
| Longest create, s | 2.02, 1.20, 1.17 | 0.51, 0.51, 0.77 |
| Close to end-of-file, ms: p50 | 106, 86, 86 | 92, 96, 147 |
| p99 | 233, 255, 260 | **251, 287, 340** |
| CPU-s/GB | 309, 257, 267 | 211, 209, 216 |
| The same, times staged | 12.1, 10.1, 11.1 | 9.6, 9.6, 10.3 |
| Bytes sent for each written | 1.01, 1.01, 1.01 | 1.01, 1.02, 1.01 |
| Chunks of 150 MB, GB/s | 0.64, 1.70, 1.28 | 1.45, 1.39, 1.49 |
| CPU-s/GB | 11.9, 4.49, 5.92 | 5.24, 5.50, 5.19 |
| The same, times staged | 11.0, 4.6, 5.7 | 5.0, 6.0, 5.5 |
| Last close to last image, s | 5.59, 1.29, 2.99 | 1.95, 1.32, 2.50 |
| Longest writer stall, s | 4.54, 2.44, 3.38 | 0.17, 2.75, 1.57 |
| Bytes sent for each written | 1.33, 1.25, 1.35 | **1.36, 1.38, 1.40** |
| Small files a second | 1,409, 1,426, 1,445 | 2,675, 2,386, 2,351 |
| Through the mount | 1,037, 1,459, 1,537 | 2,497, 2,689, 2,344 |
| Four pairs, encrypted, GB/s: 4 KiB | 2.35, 2.64, 2.55 | 2.48, 2.34, 2.66 |
| 64 KiB | 2.47, 2.39, 2.57 | 2.72, 2.93, 2.40 |
| 1 MiB | 2.49, 2.86, 2.77 | 2.70, 2.61, 2.56 |
| Encrypted, CPU-s/GB: 4 KiB | 2.73, 2.57, 2.61 | 2.69, 2.46, 2.62 |
| 64 KiB | 2.26, 2.41, 2.16 | 2.25, 2.31, 2.51 |
| 1 MiB | 2.37, 2.42, 2.14 | **2.38, 2.55, 2.74** |
| Four pairs, plain, GB/s: 4 KiB | 3.76, 3.62, 4.29 | 3.91, 3.75, 3.72 |
| 64 KiB | 5.12, 4.40, 5.06 | 4.87, 5.14, 4.86 |
| 1 MiB | 4.00, 3.65, 4.38 | 4.27, 3.84, 4.36 |

0.8.0's first night of large chunks was the first to touch that much of the machine's memory.

## Workers, and large chunks again

Workers ran four times by [the manual's method](earlier-figures.md#workers), with a new cluster for each figure, and a night of large chunks followed each run. Every task succeeded, and every output of `cp` was read back.
be10edf7 is from before announced creates, grants and the cheaper idle server. No loss or gain shows.

| | be10edf7 | 984e478f |
|---|---|---|
| Waiting for the host, s | 0.3, 0.1, 0.4, 5.9 | 0.2, 0.3, 0.4, 6.8 |
| Tasks a second: `true` | 1,641, 1,938, 1,831, 1,360 | 1,727, 1,829, 1,727, 1,821 |
| `cp` of two bytes | 717, 770, 717, 645 | 769, 749, 788, 593 |
| From a create to its command's start, ms: p50 | 11.8, 11.2, 12.2, 13.9 | 12.4, 11.6, 11.7, 12.4 |
| p99 | 14.4, 13.8, 15.4, 18.2 | 15.4, 14.4, 14.4, 19.1 |
| The longest of 300 | 15.7, 14.7, 19.7, 19.7 | 17.2, 18.0, 15.8, 24.4 |
| Chunks of 150 MB, GB/s | 0.65, 1.63, 1.24, 1.38 | 1.49, 1.62, 1.35, 1.39 |
| CPU-s/GB | 11.9, 4.57, 5.86, 5.51 | 5.13, 4.63, 5.50, 5.45 |
| The same, times staged | 10.9, 5.0, 5.1, 5.3 | 5.1, 4.6, 5.1, 5.3 |
| Bytes sent for each written | 1.43, 1.30, 1.30, 1.29 | 1.30, 1.23, 1.32, 1.31 |

## Earlier in the release

The same commands ran before announced creates, grants and the later work on opening ahead. The median wait for end-of-file had then risen from 82 to 146 ms.

| | 7173be9 (0.8.0) | 03957e2b |
|---|---|---|
| Waiting for the host, s | 1.2, 4.1, 9.1 | 0.3, 0.4, 17 |
| Real scans, last close to the image, s: listed | 1.90, 2.04, 2.14 | 1.07, 1.12, 1.28 |
| Sorted | 2.14, 2.01, 2.53 | 1.13, 1.18, 1.33 |
| Shuffled | 2.17, 2.24, 2.10 | 1.26, 1.32, 1.35 |
| Pool | 1.18, 0.94, 1.07 | 0.68, 0.70, 0.74 |
| Last close to the firing, s: listed | 0.35, 0.43, 0.48 | 0.34, 0.35, 0.24 |
| Sorted | 0.60, 0.58, 0.86 | 0.40, 0.37, 0.32 |
| Shuffled | 0.57, 0.74, 0.58 | 0.33, 0.40, 0.41 |
| Pool | 0.97, 0.60, 0.86 | 0.49, 0.51, 0.57 |
| Last close to the last end-of-file, s: listed | 0.07, 0.12, 0.16 | **0.18, 0.27, 0.17** |
| Sorted | 0.07, 0.12, 0.22 | 0.18, 0.20, 0.18 |
| Shuffled | 0.09, 0.12, 0.13 | **0.16, 0.24, 0.18** |
| Pool | 0.31, 0.32, 0.26 | 0.23, 0.26, 0.32 |
| Firing to image, times tmpfs: listed | 20.0, 21.3, 21.7 | 7.9, 7.4, 11.5 |
| Sorted | 21.9, 20.7, 24.0 | 8.8, 7.7, 12.0 |
| Shuffled | 22.5, 21.5, 22.0 | 9.9, 8.7, 11.2 |
| Pool | 15.7, 25.4, 16.7 | 12.0, 13.1, 11.5 |
| Imaging on tmpfs, ms: listed | 78, 76, 76 | **93, 104, 91** |
| Pool | 13.8, 13.7, 12.8 | **16.0, 14.9, 15.3** |
| Longest create, s | 1.59, 1.35, 1.38 | **2.26, 2.34, 1.18** |
| Close to end-of-file, ms: p50 | 68, 82, 114 | **158, 146, 137** |
| p99 | 316, 301, 320 | 281, 304, 354 |
| CPU-s/GB | 306, 276, 278 | 277, 278, 257 |
| The same, times staged | 12.3, 10.0, 12.7 | 11.8, 10.4, 11.6 |
| Bytes sent for each written | 1.010, 1.009, 1.009 | **1.013, 1.014, 1.013** |
| Chunks of 150 MB, GB/s | 0.69, 1.25, 1.38 | 1.49, 1.52, 1.39 |
| CPU-s/GB | 11.3, 5.95, 5.48 | 5.15, 4.91, 5.38 |
| The same, times staged | 11.3, 4.9, 5.3 | 5.6, 5.4, 5.4 |
| Last close to last image, s | 4.06, 2.09, 1.48 | 2.07, 1.75, 1.82 |
| Longest writer stall, s | 2.84, 2.65, 2.51 | 1.22, 2.60, 2.01 |
| Bytes sent for each written | 1.39, 1.40, 1.30 | 1.34, 1.36, 1.34 |
| Small files a second | 1,584, 1,420, 1,302 | 1,296, 1,433, 1,307 |
| Through the mount | 1,129, 1,339, 1,420 | 1,334, 1,416, 1,295 |
| Four pairs, encrypted, GB/s: 4 KiB | 2.83, 2.62, 2.43 | 2.83, 2.63, 2.16 |
| 64 KiB | 3.34, 1.99, 2.35 | 2.74, 2.71, 2.68 |
| 1 MiB | 2.89, 2.14, 2.33 | 2.72, 2.87, 2.41 |
| Encrypted, CPU-s/GB: 4 KiB | 2.24, 2.67, 2.59 | 2.48, 2.37, 2.73 |
| 64 KiB | 2.01, 2.57, 2.36 | 2.32, 2.30, 2.57 |
| 1 MiB | 2.21, 2.49, 2.45 | 2.33, 2.48, 2.77 |
| Four pairs, plain, GB/s: 4 KiB | 3.78, 3.73, 3.74 | **3.38, 4.06, 3.25** |
| 64 KiB | 5.15, 4.21, 4.52 | 4.85, 4.89, 4.00 |
| 1 MiB | 4.46, 4.02, 4.22 | **4.06, 3.84, 3.82** |

The ratio to tmpfs flatters that commit, because imaging on tmpfs itself took about a quarter longer. That began after b8ff7953, and its cause is not known. In seconds, one thread's firing to image took 1.4 to 1.7 before, and then took 0.73 to 1.04.
0.8.0's first night of large chunks was the first to touch that much of the machine's memory. The plain pairs' loss of a tenth was not traced, and neither it nor the slower tmpfs came again in the release's runs.

## Tracing the slower end-of-file

Real scans ran alone on a second machine, on the commit that batches requests and replies, and on its parent.

| | def63dbb | b8ff7953 |
|---|---|---|
| Waiting for the host, s | 0.7, 2.0, 0.4 | 1.4, 0.7, 0.7 |
| Close to end-of-file, ms: p50 | 138, 112, 103 | **152, 136, 152** |
| p99 | 275, 289, 320 | 324, 306, 294 |
| Longest create, s | 2.37, 1.48, 1.52 | **2.49, 2.32, 2.40** |
| Last close to the image, s: listed | 1.49, 1.59, 1.50 | 1.52, 1.52, 1.64 |
| Sorted | 1.83, 1.80, 1.54 | 1.61, 1.47, 1.67 |
| Shuffled | 1.86, 1.77, 1.74 | 1.75, 1.75, 1.74 |
| Pool | 0.72, 0.82, 0.73 | 0.84, 0.76, 0.82 |
| Firing to image, times tmpfs: listed | 17.0, 17.3, 17.4 | **17.4, 18.4, 18.3** |
| Sorted | 21.2, 17.7, 19.8 | 17.0, 17.9, 20.9 |
| Shuffled | 22.2, 20.6, 22.7 | 21.5, 21.3, 20.6 |
| Pool | 22.4, 22.1, 21.9 | 16.2, 24.0, 16.8 |
| Imaging on tmpfs, listed, ms | 77, 82, 76 | 76, 74, 76 |
| CPU-s/GB | 302, 234, 220 | 281, 273, 276 |

Batching probably costs 40 of the 64 ms, and the slower create, which here is always in the first scan. The ranges just overlap, so three runs do not prove it. On these five nodes it shows no gain. [Later runs](a-scans-burst.md#batching-was-not-the-cause) did not bear that guess out.
The rest of the loss seems to come before it, and may be 0.9.0's, whose p50 was not recorded.

The gain from the firing to the image comes after b8ff7953. Opening ahead (7d7a1f2c) is the likely cause, but it was not timed by itself here.

## Did the cheaper idle server slow a night?

**No loss shows.** One of [its first three runs](a-cheap-node.md) had a p99 of 627 ms, so real scans ran six more times on each side of those commits.
The host was busy from the third pair on, and the figures follow its waits on both sides. Two quiet pairs cannot rule out a small loss.

| | 259c9f0f (before) | ebc5eeb3 |
|---|---|---|
| Waiting for the host, s | 0.9, 0.7, 476, 139, 102, 216 | 2.0, 19, 309, 138, 123, 166 |
| CPU-s/GB | 207, 206, 490, 345, 286, 407 | 213, 206, 426, 337, 337, 369 |
| The staged run's | 24, 24, 34, 25, 24, 29 | 24, 40, 27, 26, 26, 26 |
| Close to end-of-file, ms: p50 | 109, 136, 1,438, 273, 204, 337 | 147, 94, 330, 282, 236, 283 |
| p99 | 258, 278, 6,162, 1,890, 969, 1,999 | 264, 292, 2,028, 1,663, 1,745, 1,559 |
| Longest create, s | 0.55, 0.79, 5.01, 1.16, 0.99, 1.73 | 0.70, 0.45, 1.86, 1.53, 1.20, 1.37 |
| Last close to the image, s: listed | 0.59, 0.56, 2.14, 0.90, 0.72, 1.33 | 0.60, 0.35, 1.06, 0.86, 0.76, 1.18 |
| Sorted | 0.56, 0.41, 3.69, 0.83, 0.72, 1.13 | 0.63, 0.46, 1.22, 1.05, 0.70, 0.95 |
| Shuffled | 0.66, 0.51, 7.90, 1.11, 0.58, 1.95 | 0.58, 0.53, 1.84, 1.50, 1.22, 1.17 |
| Pool | 0.54, 0.54, 4.18, 1.14, 0.59, 1.80 | 0.55, 0.61, 2.23, 1.12, 0.72, 1.02 |
