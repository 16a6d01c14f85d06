# What the fixes of 0.5.0 to 0.8.0 cost

## 0.5.0

**Small files are a third as fast, and the image of a scan of 1,600 chunks comes about 0.4 s later.** Both follow from [waiting for the log](the-logs-answer.md), by their shape; no fix was timed alone.
Paced nights are level, and streams are level or up to a fifth slower, within a wide spread. Flat out, the last image comes sooner and writers stall longer.

965d4d2 (0.4.0) and 5a01f6b ran in turn, three times each, as release builds on a virtual machine with 32 AMD EPYC cores that ran nothing else. Figures are in the order of the runs, and bold is worse in every run.

```sh
weir bench night --only scans --scan-rounds 1 --scan-seconds 3
weir bench night --only paced,flat-out --cores 8
weir bench small-files --cores 8
weir bench pairs --run-ms 300 --cores 8
weir bench latency --cores 8
```

| | 965d4d2 | 5a01f6b |
|---|---|---|
| Real scans, last close to the image, s: listed | 1.12, 1.10, 1.02 | **1.36, 1.43, 1.55** |
| Sorted | 1.13, 1.01, 1.13 | **1.47, 1.58, 1.42** |
| Shuffled | 1.12, 1.19, 1.16 | **1.61, 1.63, 1.49** |
| Pool | 0.62, 0.42, 0.39 | **0.74, 0.78, 0.61** |
| Real scans, longest create, s | 0.81, 0.78, 0.86 | **2.46, 1.40, 2.15** |
| Paced: last close to last image, s | 0.55, 0.47, 0.65 | 0.82, 0.51, 0.61 |
| Paced: longest writer stall, ms | 22, 18, 19 | **37, 32, 29** |
| Flat out, GB/s | 0.87, 0.91, 1.01 | 1.02, 0.99, 1.01 |
| Flat out: last close to last image, s | 1.20, 1.51, 1.13 | 0.44, 0.54, 0.49 |
| Flat out: longest writer stall, ms | 51, 35, 33 | **67, 62, 67** |
| Small files a second | 4,927, 5,364, 4,613 | **1,570, 1,608, 1,601** |
| Four pairs, encrypted, GB/s: 4 KiB | 1.98, 3.01, 3.01 | 2.78, 2.73, 2.85 |
| 64 KiB | 2.59, 3.38, 3.11 | **2.56, 2.73, 2.53** |
| 1 MiB | 2.36, 3.17, 2.94 | 2.40, 3.02, 2.34 |
| Four pairs, plain, 64 KiB | 4.43, 5.03, 4.77 | 4.83, 4.17, 4.42 |
| A small record to a remote reader, p50, µs | 128, 120, 129 | **133, 144, 137** |

Nothing was measured on separate hosts, where each round trip to the log costs more. Costs in availability are in each [bug's file](bugs/README.md).

## 0.6.0

**The image of a scan of 1,600 chunks comes about 0.3 s later again, when one thread reads it.** The cause was not looked for. Plain pairs at 64 KiB are a tenth slower, and the rest is level. The method is the same.

| | 1c3e282 | 8bd650a |
|---|---|---|
| Real scans, last close to the image, s: listed | 1.59, 1.46, 1.62 | **1.95, 1.68, 1.72** |
| Sorted | 1.47, 1.49, 1.43 | **1.88, 1.82, 1.81** |
| Shuffled | 1.67, 1.65, 1.74 | **2.13, 1.75, 1.81** |
| Pool | 0.66, 0.76, 0.88 | 0.90, 0.86, 0.87 |
| Real scans, longest create, s | 2.13, 2.28, 1.35 | 2.20, 2.02, 1.09 |
| Paced: last close to last image, s | 1.11, 0.92, 0.81 | 0.82, 0.63, 0.59 |
| Flat out, GB/s | 0.98, 1.01, 0.98 | 0.93, 1.13, 1.00 |
| Small files a second | 1,460, 1,547, 1,560 | 1,339, 1,623, 1,605 |
| Four pairs, encrypted, GB/s: 4 KiB | 2.23, 2.33, 2.37 | 2.43, 2.45, 2.47 |
| 64 KiB | 2.70, 2.48, 2.77 | 2.48, 3.14, 2.51 |
| Four pairs, plain, 64 KiB | 5.17, 4.80, 4.66 | **4.38, 4.40, 4.28** |
| A small record to a remote reader, p50, µs | 122, 137, 134 | 137, 127, 121 |

Two long tests took 200 s on one run of 0.5.0 and over 300 on one of 0.6.0. That was the host's load. They make 10,000 and 20,000 files in a row, each of which waits for the log,
and a create took 4 to 6 ms beside 50 busy threads. These are debug builds on the idle machine, four runs each, in ms for each file:

| | 1c3e282 | ca0fa05 |
|---|---|---|
| Create | 1.21 to 1.35 | 1.29 to 1.44 |
| Python's `os.close` | 1.78 to 1.96 | 0.72 to 0.85 |
| Python writes a small file | 3.87 to 4.70 | 2.53 to 3.02 |
| A small file under `keep = { until = … }` | 3.08 to 3.51 | 3.13 to 3.80 |
| One thread reads a small file from another node | 0.52 to 0.61 | 0.48 to 0.62 |

## 0.7.0

**The image of a scan of 1,600 chunks comes about 0.25 s later when it is read shuffled or by a pool.** The cause was not looked for. Small files through the mount are 3 to 10% slower, and the rest is level.
Plain links no longer use `vmsplice`, and no cost of that shows: plain pairs were faster in every run, but so was bare TCP at 64 KiB.
The method is the same, but `pairs` ran with `--systems weir,weir-plain,tcp`.

**One measurement failed.** In the third run of 5326598, a reader of the encrypted pairs at 64 KiB ended with `cannot read`, though no node was made to fail.
The rest of the message was not kept. In 147 more runs, ca0fa05 failed once, by [a race in the library's ring](bugs/fast-writer-is-blamed-for-its-ring.md).

| | ca0fa05 | 5326598 |
|---|---|---|
| Real scans, last close to the image, s: listed | 1.73, 2.12, 1.96 | 1.92, 1.80, 1.98 |
| Sorted | 2.00, 2.20, 2.14 | 2.25, 2.11, 2.20 |
| Shuffled | 2.08, 2.03, 2.19 | **2.35, 2.37, 2.32** |
| Pool | 0.91, 1.01, 0.84 | **1.16, 1.23, 1.14** |
| Real scans, longest create, s | 1.16, 2.35, 1.21 | 1.26, 1.28, 2.33 |
| Paced: last close to last image, s | 0.78, 0.61, 0.78 | 0.63, 0.60, 0.79 |
| Paced: longest writer stall, ms | 33, 38, 43 | 35, 32, 40 |
| Flat out, GB/s | 0.99, 0.92, 0.93 | 0.90, 1.01, 0.78 |
| Flat out: last close to last image, s | 0.45, 0.43, 0.55 | 0.41, 0.41, 0.57 |
| Flat out: longest writer stall, ms | 69, 94, 93 | 64, 68, 84 |
| Small files a second | 1,372, 1,397, 1,415 | 1,435, 1,427, 1,286 |
| Through the mount | 1,528, 1,521, 1,347 | **1,372, 1,469, 1,249** |
| Four pairs, encrypted, GB/s: 4 KiB | 2.74, 2.19, 2.65 | 2.37, 2.78, 2.18 |
| 64 KiB | 2.58, 2.39, 2.59 | 2.78, 2.84, failed |
| 1 MiB | 2.73, 2.03, 2.58 | 2.38, 2.46, 2.10 |
| Four pairs, plain, GB/s: 4 KiB | 3.59, 3.40, 3.57 | 3.66, 3.45, 3.78 |
| 64 KiB | 4.07, 3.59, 4.24 | 4.39, 4.20, 4.52 |
| 1 MiB | 3.78, 3.36, 3.59 | 4.17, 4.15, 3.69 |
| Four pairs on bare TCP, without weir, 64 KiB | 8.07, 7.18, 7.16 | 10.2, 8.16, 10.6 |
| A small record to a remote reader, p50, µs | 132, 116, 136 | 132, 113, 148 |
| Close to remote EOF, p99, ms | 6.37, 5.81, 6.39 | 7.01, 9.26, 5.94 |

For a while, Python's `close` of a file that this commits cost a look at its frames. Beside other work, 6,000 calls of `os.close` took 9 s on ca0fa05 and 20 s on 6a6232a, in one run each. That made `ten_thousand_open_files_fit_under_the_smallest_cap` fail. The look is now taken only below a finalizer, and 1,000 calls are level with ca0fa05, at 3.9 s against 3.7.

## 0.8.0

**Small files are about a tenth slower, and pairs at 4 KiB about 9%.** No fix was timed alone, though the library now [reads the clock at each write](bugs/library-dates-a-file-late.md). The images of real scans are level.
Only `scans`, `small-files` and `pairs --systems weir` were run, before the release's last fixes. In the first two runs of 32767d0 the virtual cores waited 11 s and 4 s for their host, against about 1 s in the others, so the costs may be overstated.

| | 6e91818 | 32767d0 |
|---|---|---|
| Real scans, last close to the image, s: listed | 1.54, 1.80, 1.77 | 1.91, 1.79, 1.89 |
| Sorted | 1.81, 2.10, 2.07 | 1.85, 2.11, 1.90 |
| Shuffled | 1.92, 2.08, 2.12 | 1.96, 2.19, 1.99 |
| Pool | 1.03, 1.05, 1.17 | 0.75, 1.07, 0.96 |
| Real scans, longest create, s | 1.02, 1.30, 2.21 | 1.96, 1.32, 1.11 |
| Small files a second | 1,510, 1,496, 1,503 | **1,364, 1,034, 1,485** |
| Through the mount | 1,586, 1,503, 1,544 | **1,496, 1,310, 1,425** |
| Four pairs, encrypted, GB/s: 4 KiB | 2.35, 2.53, 2.78 | **2.29, 2.34, 2.31** |
| 64 KiB | 2.55, 3.15, 2.84 | **2.51, 2.81, 2.71** |
| 1 MiB | 2.67, 2.64, 2.39 | 2.30, 2.25, 2.45 |
