# Benchmarks that do not flatter weir

A benchmark can mislead in three ways: the programs are so slow that they hide the system, the baseline is weak, or the workload
is chosen to make a ratio large. All figures below were measured on 8 cores of a 32-core AMD EPYC VM that was busy with other work.
Runs of one setting differed by up to 30%, so only large gaps decided anything.

## Checking every byte without hiding the system

Plain TCP moves over 20 GB/s here, so a hash or a random generator for each word would have been the bottleneck (reasoned, not
tried). Each 4 KiB page is instead one table of noise XORed with a key for that run, file and page. That is one load and one XOR a
vector, with no special instructions. Measured: one core makes 69 GB/s, and making and checking together are 6% of the bare chain's
profile. A flipped bit, a shifted page, or a page of another file or run fails the check, and tests show each.

Imaging must check calibration's output, and doing the calibration again would have tied the two costs together. Calibration
therefore applies a chain of gains, `x * scale + bias` on 16-bit samples. It pays for each, but the chain has a one-pass inverse.

## What the seed may not decide

The headline is the time from the last close to the last image, which is mostly the work on the last scan. With scan sizes drawn
from the seed, it would measure the draw. So the sizes of scans are a fixed cycle, with its long scan away from the end, and the seed
moves only each chunk (by a quarter) and the bytes.

The ratio to the staged run can be made as large as one likes by adding scans. The benchmark prints it, and beside it the ratio to
imaging's own CPU time on the last scan, which cannot be pushed below 1.

## Tuning the others

| ADIOS2 SST, GB/s | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| One get for each call of the reader | 4.1 | 5.5 | 5.5 |
| One get for each step, then copies (kept) | 4.7 | 6.0 | 5.3 |

At 1 MiB, three runs each: `QueueLimit=4` gave 6.0, 7.1 and 4.7, and `QueueLimit=16` (kept) gave 7.6, 6.8 and 6.2; 64 was no
better. One run each: `QueueLimit=2` 5.2, `MarshalMethod=BP` 4.5, `SpeculativePreloadMode=ON` 6.7.

| Bare chain, GB/s | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Recycled blocks, with threads that send and receive (kept) | 0.45 | 6.0 | 6.2 to 7.9 |
| The FUSE threads use the socket themselves | 0.41 | 3.7 | 8.5 |

I expected the second to win everywhere, as it saves a copy. It loses at 64 KiB, probably because the writer then waits out each
send. The first is kept because it has weir's shape: a write ends in memory. It reaches about 30% of plain TCP on this machine, where an earlier
bare chain on an Ice Lake VM reached 64%. The two are alike in GB/s and in CPU-s/GB; TCP is what is twice as fast here.

MooseFS first got a reader that kept its file open and retried at each false end-of-file. With four pairs that never finished in
25 s, and with one it stalled for 1.4 s. Its readers now poll `stat` for the full size, and then read. At 1 MiB: 0.43 GB/s with
1 GiB client caches, 0.52 with the default caches, 0.31 with `mfscachemode=AUTO`, and 0.60 to 0.68 with a 2 MiB read-ahead
(kept). The largest item in its profile is the zeroing of fresh pages. It runs in its own network namespace, where the kernel refused a change
of congestion control to cubic, so it has the host's default (BBR here) and may lose a little by that.

## Runs of a fixed length

The systems differ a hundredfold in speed, so one amount of work is either too short to time or too long to wait for. An
end marker would let writers stop by the clock, but a polling reader cannot tell an empty last file from one not yet written. Each
measurement instead grows its count of files until a run lasts most of a second. Those trial runs are also its warm-up.

## Mistakes that the first runs showed

- The spill benchmark divides by the writers' speed in memory, which I first took from fresh servers: 0.87 GB/s, because the first
  touch of their memory dominates so short a night. That made spilling look nearly free. With the memory touched beforehand it is
  1.6 GB/s.
- I first took "written to disk" from `write_bytes` in `/proc/PID/io`. It showed 1.3 GB for a night in which nothing spilled and each
  catalog was 1.1 MB. My guess is that each small append to the log is charged a whole large folio. The benchmark now uses the
  servers' own count of spilled bytes.
- The long night had a spill allowance as large as the night. When its readers fell behind on a busy host, it could have filled the
  disk. The allowance is now 1 GiB a node.
