# What 0.9.0 costs beside 0.8.0

The [last four releases](what-the-fixes-cost.md) each lost speed, and no loss was traced to its commit. This one adds work to tasks, listings and exclusive creates, so it was timed before its release.

**No loss shows in real scans, chunks of 150 MB, small files or pairs:** each median in the tables for those is inside 0.8.0's range, or better. The ranges are wide, so a loss of a tenth could hide in them.
The flat-out night of small chunks and the paced night's ratios are just outside. No run failed or hung.

7173be9 (0.8.0) and e767d7a9 ran in turn, three times each, as release builds. Each series had a fresh virtual machine with 32 AMD EPYC cores of family 25, which ran nothing else. Commits after e767d7a9 were not timed.
Figures are in the order of the runs, and bold marks a median that is worse than the whole range beside it. The first row of each table says how long the virtual cores waited for their host, which explains the worst runs.

## The first series

```sh
weir bench night --only scans --scan-rounds 1 --scan-seconds 3
weir bench night --only flat-out --chunk 75MB --scheduled --writers 8 --calibrators 8 --scans 6 --memory 5GiB --cores 8
weir bench small-files --cores 8
weir bench pairs --run-ms 300 --systems weir,weir-plain --cores 8
```

| | 7173be9 | e767d7a9 |
|---|---|---|
| Waiting for the host, s | 0.1, 0.9, 191 | 0.3, 19, 20 |
| Real scans, last close to the image, s: listed | 1.69, 1.64, 9.62 | 1.57, 2.20, 1.96 |
| Sorted | 1.88, 1.87, 6.67 | 1.45, 1.86, 2.03 |
| Shuffled | 1.93, 2.11, 4.38 | 1.65, 1.97, 2.19 |
| Pool | 0.86, 0.89, 1.81 | 0.78, 0.95, 0.99 |
| Real scans, longest create, s | 1.94, 1.25, 7.63 | 1.50, 2.29, 1.88 |
| Real scans, close to end-of-file, p99, s | 0.32, 0.23, 4.64 | 0.30, 0.44, 0.50 |
| Chunks of 150 MB, GB/s | 0.74, 1.38, 0.92 | 1.26, 1.47, 1.33 |
| CPU-s/GB | 10.6, 5.33, 8.11 | 6.03, 5.02, 5.58 |
| Last close to last image, s | 4.23, 3.29, 5.02 | 2.33, 1.82, 2.35 |
| Longest writer stall, s | 3.80, 2.56, 3.55 | 3.29, 3.14, 2.63 |
| Bytes sent for each written | 1.37, 1.33, 1.33 | 1.38, 1.28, 1.36 |
| Small files a second | 1,694, 1,467, 1,284 | 1,515, 1,433, 1,444 |
| Through the mount | 1,660, 1,312, 1,457 | 1,472, 1,397, 1,436 |
| Four pairs, encrypted, GB/s: 4 KiB | 2.30, 2.62, 2.52 | 2.79, 2.60, 2.40 |
| 64 KiB | 1.94, 2.40, 2.94 | 2.48, 2.39, 2.23 |
| 1 MiB | 2.03, 2.39, 3.05 | 2.27, 2.49, 2.47 |
| Four pairs, plain, GB/s: 4 KiB | 1.67, 2.10, 2.57 | 1.63, 1.89, 2.01 |
| 64 KiB | 1.36, 1.94, 2.26 | 1.42, 1.46, 1.44 |
| 1 MiB | 1.27, 2.00, 1.86 | 1.58, 1.88, 1.44 |

No gain is claimed for chunks of 150 MB. 0.8.0's first run was the first to touch that much of the machine's memory, and its third met a busy host. Writers stall for seconds in that night on both releases, and the cause was not looked for.

## The second series

0.8.0's third run had made its range too wide to show anything, so scans, small files and pairs ran again, with the plain pairs first.
`weir bench night --only paced,flat-out --cores 8` took the place of the large chunks, and `weir bench latency --cores 8` came last.

| | 7173be9 | e767d7a9 |
|---|---|---|
| Waiting for the host, s | 0.6, 0.4, 1.1 | 0.7, 1.3, 64 |
| Real scans, last close to the image, s: listed | 1.96, 1.67, 1.71 | 1.46, 1.49, 2.26 |
| Sorted | 2.01, 1.85, 1.86 | 1.61, 1.60, 2.26 |
| Shuffled | 2.27, 2.00, 1.89 | 1.79, 1.92, 2.31 |
| Pool | 1.05, 0.99, 0.94 | 0.93, 0.85, 1.27 |
| Real scans, longest create, s | 2.31, 1.23, 1.16 | 1.51, 2.42, 1.67 |
| Paced: last close to last image, s | 0.58, 0.47, 0.69 | 0.49, 0.68, 0.77 |
| Times sooner than staged | 5.04, 6.00, 4.55 | **6.71, 4.51, 4.52** |
| Times the work on the last scan | 6.75, 4.93, 6.40 | **5.30, 7.69, 6.93** |
| Paced, GB/s | 0.184, 0.189, 0.181 | **0.186, 0.179, 0.176** |
| Paced: longest writer stall, ms | 37, 35, 40 | 24, 26, 32 |
| Flat out, GB/s | 0.957, 1.12, 1.05 | **1.06, 0.945, 0.875** |
| Flat out, CPU-s/GB | 7.61, 6.48, 6.90 | 6.82, 7.51, 8.01 |
| Flat out: last close to last image, s | 0.52, 0.36, 0.28 | 0.38, 0.44, 0.40 |
| Flat out: longest writer stall, ms | 79, 62, 71 | 51, 71, 78 |
| Small files a second | 1,470, 1,664, 1,178 | 1,402, 1,456, 1,172 |
| Through the mount | 1,459, 1,677, 1,122 | 1,438, 1,469, 1,235 |
| Four pairs, encrypted, GB/s: 4 KiB | 2.31, 2.40, 3.02 | 2.52, 2.58, 3.16 |
| 64 KiB | 2.29, 2.03, 2.20 | 2.43, 2.33, 2.41 |
| 1 MiB | 2.34, 2.18, 2.71 | 2.37, 2.16, 2.59 |
| Four pairs, plain, GB/s: 4 KiB | 1.80, 1.72, 2.15 | 2.03, 1.82, 2.04 |
| 64 KiB | 1.59, 1.31, 1.72 | 1.58, 1.42, 1.87 |
| 1 MiB | 1.81, 1.46, 1.91 | 1.52, 1.70, 1.97 |
| A small record to a remote reader, p50, µs | 119, 112, 160 | 111, 118, 173 |
| The same, p99 | 294, 264, 364 | 222, 299, 544 |
| Close to remote EOF, p99, ms | 7.16, 5.08, 8.87 | 6.35, 12.4, 7.88 |

The bold medians lie 1 to 3% outside the range. In each row the first run beats 0.8.0's median and the third met a busy host, so they were not traced to a commit.
515399a4 adds a round trip to each create with `O_EXCL`. That was not timed by itself.

## Plain pairs

In both series, and on both releases, plain pairs were nearly always slower than encrypted ones, at about half of 0.7.0's figure. The guess was a loss in 0.8.0, whose plain pairs had never been timed.
It was wrong. A third machine ran only `weir bench pairs --run-ms 300 --systems weir,weir-plain,tcp --cores 8`, with 0.7.0 beside this release, and its cores did not wait:

| GB/s | 5326598 (0.7.0) | e767d7a9 |
|---|---|---|
| Encrypted: 4 KiB | 2.94, 2.70, 2.08 | 2.50, 2.43, 2.30 |
| 64 KiB | 2.98, 2.41, 2.46 | 2.57, 2.76, 3.04 |
| 1 MiB | 3.10, 2.95, 2.20 | 2.49, 2.16, 2.47 |
| Plain: 4 KiB | 3.74, 3.71, 3.42 | 4.19, 3.51, 3.55 |
| 64 KiB | 4.98, 4.99, 3.89 | 5.21, 4.86, 4.75 |
| 1 MiB | 4.03, 4.63, 4.18 | **3.85, 4.74, 3.85** |
| Bare TCP, 64 KiB | 10.0, 7.72, 6.77 | 8.59, 8.53, 6.41 |

So one commit gives both figures. The slow runs cost 3.3 to 5.1 CPU-s/GB, and these 1.4 to 2.0. The slow ones came straight after nights, on other machines, and without `tcp` among the systems; which of those matters is not known.
Whether plain or encrypted pairs go first does not. The bold median is 4% outside the range, and was not traced.

## Workers

On e767d7a9, after each run of the first two series, by [the manual's method](earlier-figures.md#workers). Every task succeeded, and every output of `cp` was read back. The first series did not keep its figure for `true`.

| | First series | Second series | Goal |
|---|---|---|---|
| Tasks a second, 1,600 matches: `true` | | 1,888, 1,889, 1,555 | 2,000 |
| `cp` of two bytes | 734, 537, 742 | 725, 730, 613 | |
| From a create to its command's start, ms: p50 | 12.2, 12.8, 14.7 | 11.2, 11.2, 14.6 | |
| p99 | 16.0, 17.4, 17.2 | 15.2, 14.0, 18.5 | 20 |
| The longest of 300 | 32.4, 20.4, 23.8 | 16.8, 21.8, 28.9 | |

The rates include the workers' start and exit. These figures replace [the first ones](work.md#figures), which came from a busy machine.
