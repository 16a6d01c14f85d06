# A scan's burst

## The problem

In the night of real scans, 1,600 writers close a chunk and create the next at the same moment, and 1,600 calibrators follow them. On 32 cores, [the longest create took 2.3 s](timing-0.10.0.md),
and the median wait from a close to end-of-file had risen from 82 to 146 ms.

## Method

The tables are of that night with three scans of 3 s, in release builds on a fresh virtual machine with 32 AMD EPYC cores. The variants ran in turn, three nights each, and every byte was checked.
They were switches in one build. Times are in ms, and ranges cover all the nights.

## Batching was not the cause

The guess was b8ff7953, so one build (073ddcf5) ran at level 11, and with `--max-level 10`, which has no batches. These are the first two scans:

| | Level 11 | Level 10 |
|---|---|---|
| Median close, after the scan's first | 8 to 66 | 35 to 63 |
| Median end-of-file, after that first close | 138 to 198 | 149 to 206 |
| Median from each close to its end-of-file | 125 to 173 | 103 to 147 |
| Longest create of a night | 1,891 to 2,232 | 1,467 to 2,358 |

End-of-file comes at the same time under both. What differs is when the closes come. Each writer's clock starts when the gate wakes it, and that takes about 8 ms at the median in some nights and 50 in others.
A queue that is fed more slowly shows shorter waits. Later nights at level 11 alone had both kinds: 66 and 95 ms in a spread one, and 115 and 120 in a tight one.

## Creates

The longest create was always in the first scan, where `raw` is missing too. Every `mkdir` then went to the kernel, which asks about a missing name for one caller at a time.

| Longest `mkdir -p` and create | First scan | Later scans |
|---|---|---|
| 073ddcf5 | 1,891 to 2,232 | 872 to 1,205 |
| With the [announcements](entries-and-locks.md#built-and-taken-back) | 1,874 to 2,045 | 522 to 589 |
| And an announcement tells of a missing parent (91902a05), with the changes below but the late applying. On another machine | 429 to 592 | 412 to 472 |

The announcements also cut the catalog threads' time from 3.9 or more CPU-seconds a scan to 2.6, in two nights of three. Creates that leave the kernel's lock one by one each take a log entry and a poll.
A lone create costs one request more, so a process that finds no crowd announces nothing for 50 ms. A queue of 3,000 different `mkdir`s is no faster: 1.6 to 2.0 s against 1.6 to 2.1, on eight cores.

## The firing

Each row but the last leaves one change out of a build that had all three. The figures cover nine scans.

| | Last close to the firing: mean; median; range | Longest create, median | |
|---|---|---|---|
| All three | 315; 336; 168 to 379 | 385 | |
| Announcements do not give way to their node's commits | 320; 368; 165 to 449 | 408 | Giving way (a3c0c348) stays out |
| Inputs are freed at once | 369; 347; 232 to 538 | 462 | Freeing waits 0.4 s for a burst (4fd300c9) |
| Followers apply entries at once | 352; 324; 231 to 651 | 444 | Applying late (eeb4b09d) was taken back |
| All three, and the next scan begins a second later | 258; 235; 130 to 410 | 289 | |

073ddcf5 had 400; 407; 227 to 568. The announcements alone made the firing later, at 502; 524; 269 to 697, since the creates then come among the commits.

- Each task's end went through all its step's running tasks (48d787f3). That was a twelfth of the catalog threads' samples in a burst with about 800 ends. It was not timed by itself, nor was the shared look at waits, which matters only after 30 s.
- A follower that applies a burst half a second late held its node's mutex for 60 to 160 ms of the burst's first 450, in place of 160 to 210. But the firing came no sooner at the median, and on 500 nodes few are voters.
  With nearly every entry made late, a simulated crash also stalled a writer for 1.005 s, against a limit of 1. That was not traced.

## What is left

Under `perf`, on eight cores, a burst with the announcements took about 10 CPU-seconds, or 6 ms a chunk. On 32 cores that is 0.3 s even if every core is busy, so the goal needs less work and not only a better order.

| Threads | Share | The largest parts |
|---|---|---|
| The mount's, and the pool's | 44% | About 25 requests a chunk, by reading the code, and the wake-ups for their answers |
| The catalog's | 22% | Applying entries, a third; packing and unpacking, there and in views, over a quarter |
| The programs | 16% | Walking paths |
| The links', and `weir run` | 12% | |

Four more switches ran for two nights each, with 500 chunks on eight cores. None stood out from the noise: the mean firing was 269 ms without any.

| | Mean firing |
|---|---|
| glibc's own number of heaps, and its thresholds | 230 |
| Commits on two threads of their own | 276 |
| No look for Python at a `close`, which would be wrong | 228 |
| Three threads for the mount | 245 |

The allocator has about a tenth of the servers' samples. A thread cache of 2,000 blocks saved 3 to 4% of their time in the two quiet nights on 32 cores, but nothing bounds its memory.
Lookups from snapshots were not built, and a create under `any_version` still makes its quorum reads.
