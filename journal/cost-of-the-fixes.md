# What the fixes of 0.11.0 cost beside 0.10.0

0.11.0 gives up [granted creates and rm's early answers](no-early-answers.md), [`--map-memory`](mapping-memory.md), and [the library's rings for `read` and `write` in programs with threads](bugs/dup2-beside-a-write-misplaces-it.md).
Each attempt of `weir work` also [makes more requests](bugs/finished-match-runs-again-on-freed-input.md). These are the medians of three runs after the first fixes, and [the release](#the-release) was timed again:

| | 0.10.0 | 0.11.0 | Change | Do the ranges overlap? |
|---|---|---|---|---|
| Small files a second | 2,662 | 1,239 | 53% fewer | No |
| Real scans, CPU-s/GB | 213 | 350 | 64% more | No |
| Real scans, close to end-of-file, p99, ms | 284 | 305 | 7% later | No |
| Pairs at 4 KiB, plain, GB/s | 3.78 | 3.24 | 14% slower | No |
| The same, encrypted | 2.46 | 2.21 | 10% slower | Yes |
| Workers' tasks a second: `true` | 1,653 | 1,513 | 8% fewer | Yes |
| The same with `cp` | 727 | 670 | 8% fewer | Yes |

The time from a scan's last close to its image, the longest create, and pairs at larger calls show no clear change. One thread's image never came in under 0.54 s, though, where 0.10.0's best was 0.30 s.

No loss was traced to a commit. The small files are back near their rate [before grants](grants.md#measured), so that is their likely cause. The causes of the scans' CPU time and of the slower calls of 4 KiB are not known: the pairs' programs start no threads.

## Method

189ffbe9 is release 0.10.0, and 3bd6cde0 is 0.11.0 before its last few fixes. They ran in turn, three times each with no warm-up, on a fresh virtual machine with 32 AMD EPYC cores of family 25 and 128 GiB.
The machine ran nothing else, but its host did. Each run of 3bd6cde0 waited longer for the host than the run before it, and the third far longer, so a loss of a tenth is not proven. No run failed or hung.

```sh
cargo build --release --bin weir --bin weir-telescope
weir bench night --only scans --scan-rounds 1 --scan-seconds 3
weir bench small-files --cores 8
weir bench pairs --run-ms 300 --systems weir,weir-plain --cores 8
```

The workers' two rates came last in each run, by [the manual's method](earlier-figures.md#workers), with a new cluster for each. `weir status` counted 1,600 successes and no failure each time, and 1,600 committed outputs of `cp`. Those were not read back.

## Figures

Figures are in the order of the runs, and bold marks a median that is worse than the whole range beside it.

| | 189ffbe9 (0.10.0) | 3bd6cde0 |
|---|---|---|
| Waiting for the host, s | 1.8, 1.9, 7.4 | 5.3, 11, 65 |
| Real scans, last close to the image, ms: listed | 665, 324, 582 | 558, 570, 661 |
| Sorted | 580, 302, 555 | **590, 541, 667** |
| Shuffled | 580, 671, 463 | 599, 581, 716 |
| Pool | 533, 655, 589 | 610, 570, 618 |
| Last close to the firing, ms: listed | 266, 163, 220 | 223, 226, 243 |
| Sorted | 253, 183, 253 | 250, 176, 305 |
| Shuffled | 300, 296, 297 | **338, 420, 436** |
| Pool | 438, 608, 514 | 497, 462, 572 |
| Firing to image, times tmpfs: listed | 4.96, 2.15, 3.91 | 3.91, 3.03, 5.20 |
| Sorted | 4.65, 1.77, 3.89 | 4.40, 3.35, 4.95 |
| Shuffled | 3.80, 5.44, 2.27 | 3.52, 2.02, 3.64 |
| Pool | 6.45, 3.49, 5.18 | **7.72, 7.24, 2.85** |
| Longest create, ms | 703, 441, 662 | 566, 610, 775 |
| Close to end-of-file, ms: p50 | 123, 94, 121 | 119, 115, 150 |
| p99 | 249, 284, 285 | **305, 298, 413** |
| CPU-s/GB | 246, 206, 213 | **348, 350, 387** |
| The staged run's | 22.0, 27.7, 26.1 | 22.0, 22.3, 22.8 |
| CPU time, times staged | 11.2, 7.4, 8.2 | **15.8, 15.7, 17.0** |
| Bytes sent for each written | 1.01, 1.02, 1.01 | 1.03, 1.02, 1.02 |
| Small files a second | 1,981, 2,662, 2,785 | **1,239, 1,117, 1,416** |
| Through the mount | 2,392, 2,548, 2,240 | **1,272, 1,211, 1,235** |
| Four pairs, encrypted, GB/s: 4 KiB | 2.46, 2.66, 2.34 | **2.21, 2.14, 2.64** |
| 64 KiB | 2.63, 2.96, 2.44 | 2.62, 2.61, 2.36 |
| 1 MiB | 2.17, 2.61, 2.25 | 2.32, 2.18, 2.59 |
| Encrypted, CPU-s/GB: 4 KiB | 2.66, 2.17, 2.77 | **3.20, 3.30, 2.67** |
| 64 KiB | 2.39, 2.39, 2.55 | 2.55, 2.42, 2.59 |
| 1 MiB | 2.81, 2.67, 2.77 | 2.59, 2.62, 2.35 |
| Four pairs, plain, GB/s: 4 KiB | 3.56, 3.83, 3.78 | **3.24, 3.12, 3.43** |
| 64 KiB | 4.53, 4.87, 4.99 | 4.66, 4.44, 5.47 |
| 1 MiB | 4.19, 3.94, 3.99 | **3.83, 4.33, 3.93** |
| Plain, CPU-s/GB: 4 KiB | 2.02, 1.89, 2.00 | **2.20, 2.32, 2.11** |
| 64 KiB | 1.57, 1.50, 1.43 | **1.58, 1.62, 1.36** |
| 1 MiB | 1.71, 1.92, 1.87 | 2.03, 1.60, 1.78 |
| Workers' tasks a second: `true` | 1,653, 1,679, 1,599 | **1,513, 1,433, 1,640** |
| `cp` of two bytes | 729, 727, 614 | 667, 670, 687 |

## What was not timed

- **Small `read` and `write` calls in a program with threads.** Here only the imager's pool has threads, and it reads files of 100 KB. At 4 KiB a call, the mount was [15 to 20 times slower](small-calls.md) when the rings came, so this may be the largest loss.
- **Mapping large inputs,** where `--map-memory` had taken one reader [from about 1 GB/s to over 9](mapping-memory.md#options).
- **`rm -r`,** which `bench/remove.py` times, and creates from a single thread.
- The delay from a create to its worker's command, and the takeover of a lost node's attempts.
- Chunks of 150 MB, the paced and flat-out nights, the other cases of `weir bench`, real programs, and idle servers.
- Separate hosts, where each added round trip takes longer than on loopback.
- The fixes after 3bd6cde0.

## The later fixes, from 0f2a5b0b to 1c6d9a1a

The real scans take 25% less CPU time, and the ranges do not overlap. Small files and pairs at 4 KiB show no clear change.
The median from firing to image is worse in all four orders, though only the listed order's ranges do not overlap. No change was traced to a commit.

The two ran in turn, three times each with no warm-up, on a fresh virtual machine with 32 AMD EPYC cores. The commands were [those above](#method), with `--calls 4KiB` for the pairs. No run failed. Workers and larger calls were not timed.

| | 0f2a5b0b | 1c6d9a1a |
|---|---|---|
| Waiting for the host, s | 2.7, 3.9, 1.9 | 0.6, 1.8, 5.0 |
| Small files a second | 1,298, 1,210, 1,155 | 1,355, 1,217, 939 |
| Through the mount | 1,403, 1,134, 1,179 | **1,306, 1,071, 925** |
| Four pairs at 4 KiB, GB/s: plain | 3.36, 3.07, 2.72 | 3.25, 3.04, 2.83 |
| Encrypted | 2.17, 2.06, 2.39 | 2.35, 2.14, 2.01 |
| Real scans, CPU-s/GB | 351, 339, 362 | 233, 262, 279 |
| Close to end-of-file, p99, ms | 267, 302, 355 | 298, 297, 366 |
| Longest create, ms | 690, 580, 731 | **700, 775, 889** |
| Last close to the image, ms: listed | 623, 606, 600 | **690, 570, 691** |
| Sorted | 547, 655, 638 | 633, 586, 705 |
| Shuffled | 593, 611, 845 | **740, 933, 910** |
| Pool | 705, 792, 605 | 602, 597, 791 |
| Firing to image, times tmpfs: listed | 3.78, 4.18, 3.46 | **5.29, 4.31, 4.70** |
| Sorted | 2.79, 4.63, 3.38 | **4.52, 5.26, 5.13** |
| Shuffled | 2.04, 1.94, 2.62 | **4.45, 2.41, 3.66** |
| Pool | 2.76, 4.49, 4.14 | **5.02, 4.48, 6.08** |

## From a5d9abc7 to 03084bd6

`rmdir` takes a fifth longer, since it now [makes one more log entry](bugs/dead-nodes-rmdir-takes-effect-later.md), and those ranges do not overlap. Nothing else that was timed shows a clear loss.
The method was as in the last section. The folders were removed by `seq 2000 | xargs rmdir` on one of three nodes.

| | a5d9abc7 | 03084bd6 |
|---|---|---|
| Waiting for the host, s | 1.2, 2.4, 1.6 | 0.7, 0.9, 3.8 |
| 2,000 `rmdir`s, s | 7.5, 8.3, 8.7 | **9.0, 9.9, 10.5** |
| Small files a second | 1,389, 1,318, 1,158 | 1,374, 1,154, 1,180 |
| Through the mount | 1,335, 1,342, 1,196 | 1,202, 1,244, 1,207 |
| Four pairs at 4 KiB, GB/s: plain | 3.73, 3.22, 2.77 | 3.26, 3.42, 2.72 |
| Encrypted | 2.67, 2.21, 2.36 | 2.69, 2.43, 2.27 |
| Real scans, CPU-s/GB | 264, 230, 243 | 245, 243, 261 |
| Close to end-of-file, p99, ms | 281, 291, 282 | 258, 178, 228 |
| Last close to the image, listed, ms | 603, 575, 635 | 315, 405, 585 |

## The release

Beside 0.10.0, small files are made at 53% of the rate, and real scans take 23% more CPU time. Neither pair of ranges overlaps. The medians of a scan's firing and image are 0.04 to 0.45 s later, by the order of reading. Encrypted pairs show no clear change, and the ranges of plain ones overlap.

189ffbe9 and 4ac2bdbf ran in turn, by [the same method](#method). The second run of 4ac2bdbf waited a minute for its host, and is the worst in nearly every row. The figures for pairs at 4 KiB were cut from the output, and workers were not timed.

| | 189ffbe9 (0.10.0) | 4ac2bdbf |
|---|---|---|
| Waiting for the host, s | 0.9, 0.5, 11 | 0.7, 63, 4.4 |
| Small files a second | 2,543, 2,140, 2,368 | **1,400, 975, 1,246** |
| Through the mount | 2,734, 2,433, 2,649 | **1,414, 1,098, 1,155** |
| Real scans, CPU-s/GB | 230, 203, 237 | **252, 327, 282** |
| The staged run's | 24.6, 23.2, 22.9 | 23.7, 23.8, 23.4 |
| Close to end-of-file, ms: p50 | 119, 110, 110 | **128, 197, 107** |
| p99 | 231, 235, 310 | 203, 912, 168 |
| Longest create, ms | 685, 805, 648 | 615, 1,046, 621 |
| Last close to the firing, ms: listed | 287, 221, 182 | **386, 493, 387** |
| Sorted | 296, 217, 289 | **383, 659, 512** |
| Shuffled | 305, 187, 649 | **622, 1,150, 751** |
| Pool | 382, 435, 570 | 446, 1,050, 509 |
| Last close to the image, ms: listed | 451, 371, 514 | **690, 774, 594** |
| Sorted | 564, 497, 591 | **630, 875, 704** |
| Shuffled | 532, 532, 822 | **779, 1,400, 903** |
| Pool | 466, 518, 731 | 493, 1,210, 556 |
| Firing to image, times tmpfs: one thread | 1.72 to 4.18 | 1.99 to 3.48 |
| Pool | 6.17, 5.06, 10.8 | 3.58, 8.96, 3.08 |
| Four pairs, encrypted, GB/s: 64 KiB | 3.03, 2.71, 2.42 | 2.92, 2.18, 2.58 |
| 1 MiB | 2.46, 2.11, 2.17 | 2.99, 2.09, 2.13 |
| Encrypted, CPU-s/GB, at both sizes | 2.28 to 3.02 | 2.28 to 3.38 |
| Four pairs, plain, GB/s: 64 KiB | 4.76, 4.66, 4.02 | **4.85, 3.13, 3.39** |
| 1 MiB | 4.23, 3.93, 3.58 | **3.91, 3.08, 3.33** |
