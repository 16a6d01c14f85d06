# Nights on one machine in 0.12.0

On `uneven`, 252fd58d is about as fast as 84f244c1, and within 1.5 times plain TCP. On `rapid`, two of its three nights were far slower, and the cause is not known.

## Method

84f244c1 is before [runners](what-an-attempt-costs.md), [parts](parts.md) and [windows](windows.md), and 252fd58d is after them. They ran in turn, three times each and with no warm-up, on an otherwise idle VM (32 AMD EPYC cores, Linux 6.18).
Each was a release build, and ran its own `weir bench night`. Each cell has the seeds 11, 12 and 13. No night failed, and none is left out.

```sh
sudo weir bench night --seed 11 --scans 2 --limit-scans 2              # 0 on 252fd58d
sudo weir bench night --seed 11 --scans 2 --limit-scans 0 --workers    # and again with --parts
sudo weir bench night --seed 11 --preset rapid --scans 40 --limit-scans 12
```

Times count [from the scan's end](a-night-as-the-benchmark.md#from-which-moment-to-count), unless a row says otherwise.

## `uneven`

| The worse of two scans, to its last plane, s | 84f244c1 | 252fd58d |
|---|---|---|
| Plain TCP | 0.51, 0.56, 0.47 | Not run |
| Ranks | 0.62, 0.85, 0.68 | 0.62, 0.76, 0.69 |
| `--workers` | 0.64, 0.76, 0.69 | 0.68, 0.70, 0.61 |
| `--workers --parts` | | 0.67, 0.61, 0.66 |
| The same, from the last close to the summed image | | 0.79, 0.73, 0.74 |

| | Bytes on the links for each written: 84f244c1 | 252fd58d | CPU-s/GB: 84f244c1 | 252fd58d |
|---|---|---|---|---|
| Plain TCP | 0.99, 1.00, 1.00 | | 2.7, 3.1, 2.4 | |
| Ranks | 1.21, 1.25, 1.23 | 1.21, 1.25, 1.23 | 10.9, 13.1, 11.4 | 12.4, 12.4, 12.6 |
| `--workers` | 1.25, 1.25, 1.23 | 1.19, 1.28, 1.21 | 13.0, 16.3, 15.5 | 14.0, 14.4, 13.6 |
| `--workers --parts` | | 1.05, 1.06, 1.06 | | 15.2, 13.0, 11.9 |

The ranges of weir's times overlap, so these nights show no gain in time. On 252fd58d, calibration had its last end-of-file 0.35 to 0.55 s after the last close, which is most of the wait.
Parts put about an eighth fewer bytes on the links. Adding their planes took another 0.09 to 0.14 s.

## `rapid`

| | 84f244c1 | 252fd58d |
|---|---|---|
| The median scan, s | 0.16, 0.15, 0.15 | **1.43, 0.63**, 0.16 |
| The worst scan, s | 0.21, 0.19, 0.21 | **2.87, 2.77**, 0.19 |
| Plain TCP's median scan, s | 0.008, 0.011, 0.012 | 0.025, 0.024, 0.014 |
| Its worst, s | 0.014, 0.016, 0.026 | 0.030, 0.030, 0.016 |
| The servers' CPU for each file, ms | 10.1, 9.6, 9.7 | 11.9, 11.8, 10.5 |
| CPU-s/GB | 98, 93, 93 | 104, 104, 100 |
| Bytes on the links for each written | 1.36, 1.35, 1.36 | 1.57, 1.44, 1.36 |
| The VM's wait for its host's processors, over all nights of that turn, s | 5, 39, 37 | 166, 138, 22 |

At best, weir takes over ten times as long as plain TCP here, where the goal is twice.

**A regression is not ruled out.** The two slow nights are in the turns that waited longest for processors, and plain TCP took twice as long in them. [The first comparison](a-night-as-the-benchmark.md#the-first-comparison) had slow nights in such turns too.
But the wait was not measured for each night, so weir may have caused some of it. Even in the quiet turn, the servers took 8% more CPU for each file than with the same seed on 84f244c1. More nights of `rapid` alone would tell.

## `rapid` again

Five more turns of `rapid`, with seed 11, compared 84f244c1 and 02529e28. The slow nights did not come back.

| | 84f244c1 | 02529e28 |
|---|---|---|
| The median scan, s | 0.152, 0.157, 0.150, 0.156, 0.221 | 0.148, 0.163, 0.148, 0.173, 0.169 |
| The worst scan, s | 0.173, 0.177, 0.174, 0.179, 0.401 | 0.183, 0.193, 0.177, 0.231, 0.234 |
| Servers' CPU for each file, ms | 9.8, 10.0, 9.7, 10.0, 10.7 | 9.9, 10.7, 9.8, 10.7, 10.7 |
| Plain TCP's median, s | 0.008, 0.009, 0.008, 0.008, 0.009 | 0.012, 0.012, 0.012, 0.016, 0.014 |
| The wait for the host's CPUs, s | 2, 2, 1, 2, 46 | 1, 2, 1, 19, 11 |

So neither a gain nor a loss shows, and both builds slow as that wait grows. No turn waited as long as the two slow ones had, so a loss under heavy contention is not ruled out.
**Plain TCP is 4 ms slower in every turn of the new build,** whose `night/plain.rs` has changed. That flatters weir's ratio on this preset, and its cause was not traced.
