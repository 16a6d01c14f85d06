# Where a night's time goes

Measured on 8 cores of a shared 32-core VM, with the logs on tmpfs because the disk was busy. The same arithmetic ran up to half again
as long in one run as in the next, so only medians over a night's scans and large gaps decided anything.

## The paced night: most of the miss was the yardstick

The last image came 0.19 s after the last close, 2.2 to 3.3 times imaging's work on the last scan. The guesses were first touch, and
members fetched one after another. A timeline of each scan, from the tasks' logs and a library that timed their calls, showed neither:

| From ingest's last close of an ordinary scan; medians of 48 | ms |
|---|---|
| Calibration has its end-of-file | 2.5 |
| It has done its last part-filled call, and closed | 2.3 |
| The directory has fired, and is listed | 1.5 |
| Imaging waits: 4 opens of 0.37, 20 reads of 0.08 to 0.26, and the image's create and close of 1.4 | 5.7 |
| Imaging works | 60 to 80 |

That is 12 ms, and not 120. **The last image is often not the last scan's.** Scan 37 is a long one, and its task must then image 40, 43
and 46. That is 188 sixteenths of a usual scan, with 158 sixteenths of the sky's time left. At 60 ms a scan it just catches up. At 80 it
is 150 ms behind when the night ends, on any file system. The long scan had been put "away from the end", but not far enough.

The night is unchanged, so that versions can be compared, and so is "times that work". Beside it the benchmark now gives the *work left
at the last close*: it replays each imaging task's CPU time with calls that never wait. The first try took those times from the staged
run, and gave ratios from 0.4 to 4.4, because the machine's speed had changed in between. They now come from the same run, which leaves
out of the ratio whatever weir adds to imaging's own CPU time.

That is not nothing. Imaging's CPU time for a byte was 7 to 34% higher on weir than staged in nine runs of ten, and on a backlog
that is worth 100 ms or more. It is in the arithmetic and not in calls, and it is there without the library. The tenth run had
`--calibrate-work 1`, so the likeliest cause is that steps which overlap share the host's hardware threads. This was not settled.

Against the work left, the tail was 1.1 to 1.6 times in a dozen runs. It was 1.07 to 1.09 on a slower machine, but only because
the backlog there was long. The goal of 1.1 is still missed, by about 6 ms for a scan of 60.

| Tried | Result | Kept |
|---|---|---|
| A file that is read where it is written sends its copy from the first byte, and not at its close | Bytes sent fell from 1.04 to 1.00; the time is within the noise | Yes |
| A ring after one call of 1 MiB in place of two | Writes 0.5 to 0.1 ms, but closes 0.6 to 0.8, and imaging's wait the same | No |
| The loser of a race to `mkdir` does not wait for its clean-up | One log entry fewer to wait for, of three (reasoned) | Yes |

### The goal of 1.1 depends on the processor

The ten scans after scan 37 last 790 ms, and its task has 188/16 of the last scan's work *w* to do from that scan's close. So on any file
system the last image comes no sooner than 11.75 *w* − 790 ms after the last close. That is over 1.1 *w* whenever *w* is over 74 ms. At
100 ms it is 3.85 *w*, and a staged tail of 3.2 s can then be beaten only 8.3 times.

| Commit `3a4dabe`, one run each | *w*, ms | Tail, ms | That bound, ms | Times sooner | Times *w* |
|---|---|---|---|---|---|
| A fast processor, family 26 | 60 | 77 | 60 | 32 | 1.27 |
| A slower one | 96 | 339 | 339 | 9.8 | 3.5 |
| The same | 102 | 501 | 409 | 6.2 | 4.9 |

Here *w* is from the staged run, and a host's speed moves between the two runs, so the bound is only a guide. Against the work left, which is from
the same run, three runs at `35b2f57` on family 25 gave 1.07 to 1.16. Three on a busy host of family 26 gave 1.2 to 1.6, and were 15 to 27 times sooner.

With no backlog, 1.1 leaves 6 ms. Calibration's arithmetic on its last call needs a part of that, and three log entries follow one another:
the raw file's commit, the calibrated one's, and the image's create. A trace of the last scan showed no call that stood out: each open
took 0.4 to 0.6 ms, and the create 1.6. Nothing was changed.

## The flat-out night: first touch is the hypervisor's

A third of the CPU is the kernel clearing new pages. The clearing is not the cost. This VM gives free memory back to its host, which
then faults it in again 4 KiB at a time:

| Touching new memory, s/GiB | |
|---|---|
| Huge pages that the host still backs, as on a machine with no hypervisor | 0.03 to 0.07 |
| Huge pages that it does not | 1.4 to 6, usually 1.9 |
| Small pages, while the kernel has scraps that the host backs | 0.4 to 0.7 |
| Small pages after that | 2.5 to 3 |

So it can only be done less, or sooner. The night touches 500 to 800 MiB on its fullest node. Three runs each:

| | GB/s | Fullest node, MiB | Longest stall, ms |
|---|---|---|---|
| The keeper touches up to 64 MiB ahead (kept) | 1.3 to 1.9 | 550 to 700 | 56 to 132 |
| 8 MiB ahead | 1.3 to 1.8 | 610 to 630 | 42 to 86 |
| Nothing ahead | 1.1 to 2.2 | 540 to 630 | 82 to 119 |
| That, and ingest waits up to 4 ms for a recycled piece before it takes a new one | 1.1 to 1.7 | 470 to 530 | 34 to 42 |
| The same, up to 12 ms | 1.0 to 1.7 | 480 to 550 | 36 to 89 |

Holding ingest back was meant to keep the backlog in a few hundred MiB. It saves a fifth, because most of what is touched is not
backlog: a long scan is 256 MB, and exists raw and calibrated, twice each. No speed came of it, and it slows writers on purpose.

- **Small pages** gave 1.4 to 1.6 GB/s against 1.1 to 1.3, but only because compiling had left gigabytes of scraps. With none
  they are slower, and with no hypervisor they cost ten times as much to touch.
- **A lead of a sixteenth of a large cap** made no clear difference to bursts of 256 MiB a second apart. The close waits for a second
  node, which has no lead.
- **Touching everything at start** is the only way to the warm figure. It would move 10 CPU-seconds from this night of 2 s into
  `weir up`, and make an idle server as large as its cap. A real night pays for each page once in ten hours, and at the sky's pace the
  keeper is already ahead: none of the paced night's 24 slowest calls was a write.

None of these was kept. Placing copies better and cheaper encryption took the night from 0.79 to 0.91 GB/s at 7.5 to 8.8 CPU-s/GB
(commit `da61ac0`) to 0.98 to 1.17 at 5.8 to 7.1 (`2df2deb`), in three alternating runs on a slower machine. What else slows this
night is each file's `mkdir`, create and close, one after another. Beside a busy disk a `mkdir` took 13 ms and a create 8, which was
half of calibration's time.

On family 26 a profile of the night's first second had 20% of eight cores in first touches, of which the keeper makes over half, 10% in the
catalog's threads, 10% in the programs, 4% in the cipher and 14% idle. Making a file with its directory was 35 to 50% of each task's time, so the
guess was that the catalog's threads wait for cores. If they do, the night does not gain by their going first. Three runs each, on a busy host:

| Threads given a time slice of 0.1 ms by `sched_setattr` | A calibrator's creates, s | GB/s |
|---|---|---|
| None (kept) | 0.34 to 0.78 | 1.06 to 1.58 |
| The catalog's and the log's | 0.31 to 0.68 | 0.98 to 1.52 |
| Those, the mount's and the runtime's | 0.23 to 0.87 | 0.74 to 1.46 |
