# Where the time goes at full size: 0.12.0

## The question

[On 500 machines](full-size-0.11.0.md), 0.11.0 imaged a scan 5 to 47 s after its last close, where plain TCP needed 0.5 s. On 30 namespaces of one machine, [that tail has gone](a-night-as-the-benchmark.md#the-first-comparison).

Has it gone at full size too, for named ranks, for workers, and for ranks that name nothing? What is the tail now, does a scan a second keep up, and what does a silent node cost?

One machine cannot say. It cannot hold a scan of 243 GB, its hosts are all equally fast, and 30 hosts do not load the catalog as 500 do. Ten machines showed none of 0.11.0's tail. So the smallest cluster that answers this is the full one: 200 machines with one core, and 300 with two.

## The answer

**At the observatory's pace, a scan of 243 GB is imaged 1.4 s after its last close, where 0.11.0 took 4.7 and 17.5 s.** The goal of about 1 s is missed. At 3.6 times that pace it takes 2 to 12 s, and the tail has moved: it now lies mostly before the listing, where one busy chunk on one slow machine holds up all ranks.
Every byte was right, no task gave an error, and every plane came and was read back, also when a node fell silent.

All figures are of ac927c0f, from one cluster and one night of each kind. The release has a few later fixes, which did not run here. 0.11.0 was not run again, so its figures are from other machines and other programs of the same shape.

| Night: `weir bench night --preset full` with | Last close to last plane in each scan, s | 0.11.0 | Plain TCP | File bytes sent for each written |
|---|---|---|---|---|
| `--scan-seconds 144 --scans 2` | **1.39, 1.39** | 17.5, 4.7 | Not run | 1.13 |
| Its defaults: scans of 40 s | 11.9, 2.5, 7.1, 9.5, 3.9 | Not run | 1.19, 1.20, 0.59 | 1.14 |
| `--workers --scans 3` | 4.8, 4.3, 2.1 | 21, 26, 47 | | 1.14 |
| `--unnamed --steady` | 43, 44, 4.5, 3.4, 1.15 | 36, in one scan | | 1.26 |
| `--workers --scans 2 --silent-in 1` | 1.7, and 4.0 with the silence | Its listing alone took 12.4 | | 1.15 |
| `--scan-seconds 1 --scans 30 --chunk 128KB --parts 4 --ranks 40` | 0.57 to 1.74; median 1.08 | 1.0 to 7.9; median 4.8 | 0.02 to 0.36; median 0.07 | 1.22 |

The seeds were 106, 101, 102, 103, 105 and 104. weir's last close was 0.07 to 0.24 s after the scan's end in the nights of large chunks.

## The machines, and the limit

200 virtual machines with one core and 4 GiB ingested. 300 with two cores and 8 GiB calibrated, and each ran a rank. Servers were encrypted, with `--prefault`, 2.8 or 5.9 GB of memory, and no named racks.
Traffic went through tunnels on the machines' own cores, an idle round trip took 3 ms, and no clock was out by more than 39 ms.

These machines were slower than the last ones. Their hosts took 7 to 12% of their time, where they had taken 4%. In the night of 40 s scans, 17 machines lost 30% or more throughout, and the worst lost half or more for seconds at a time.

The limit is [the same programs over plain TCP](a-night-as-the-benchmark.md), in three scans of 40 s. It suffered from those machines too. Its last close was 0.23, 0.76 and 1.75 s late, so from the scan's end it took 1.4, 2.0 and 2.3 s.
On the last cluster it took 0.4 to 0.5 s from the last close. It was not run with scans of 144 s, where it would be quicker, since the next scan competes less. So **1.4 s is between 1.2 and 3.5 times the limit**, and this run does not show that it is within twice.

## Phases

Times are seconds from the scan's last close, until half of the machines, 90% and the last had finished.

| Phase | Scans of 144 s, scan 1 | Scans of 40 s, the median scan | The same, the worst | The limit, its median scan |
|---|---|---|---|---|
| Ingest closes | -0.18; -0.15; 0 | -0.11; -0.08; 0 | -0.18; -0.16; 0 | -0.21; -0.15; 0 |
| Calibration has end-of-file | 0.22; 0.25; 0.28 | 2.04; 2.17; 3.85 | 0.03; 0.05; 0.65 | -0.17; -0.09; 0.26 |
| A rank has its listing | 0.57; 0.58; 0.64 | 4.13; 4.16; 4.29 | 9.37; 9.39; 9.84 | 0.68; 0.72; 0.75 |
| It has read its files | 0.73; 0.88; 1.33 | 4.31; 4.57; 6.98 | 9.53; 9.74; 11.1 | 0.79; 0.87; **1.19** |
| It has closed its plane | 0.81; 0.96; **1.39** | 4.41; 4.71; **7.05** | 9.70; 9.80; **11.9** | |
| Its `weir run` has ended | 1.61; 1.71; 1.93 | 4.88; 5.17; 7.38 | 10.3; 10.8; 12.5 | |

In scan 0 of 144 s, the listing came after 0.36 s and 90% of the planes after 0.73. 0.11.0's listings had come after 0.69 and 1.33 s.

| One request, s: the typical one; the slowest 1% | Scans of 144 s | Of 40 s | Of 1 s | The limit, 40 s | 0.11.0, 144 s |
|---|---|---|---|---|---|
| Ingest's `mkdir` and create | 0.30; 0.46 | 0.47; 1.09 | 0.37; 0.92 | 0.03; 0.16 | 0.47; 0.74 |
| A chunk's longest write | 0.04; 0.18 | 0.03; 0.19 | 0.002; 0.03 | 0.02; 0.17 | |
| A close to its remote end-of-file | 0.23; 0.44 | 0.21; 2.27 | 0.14; 0.69 | 0.02; 0.14 | 0.37; 0.52 |
| Making a plane | 0.10; 0.26 | 0.14; 0.56 | 0.14; 0.58 | | 0.10; 0.21 |

| Share of the cores, % | Servers | Programs and tunnels | Disk | Taken by the host | Idle | Sent, MB/s a machine |
|---|---|---|---|---|---|---|
| 144 s: during a scan | 3 | 8 | 0 | 8 | 81 | 8 |
| From its end to 90% of the listings | 8 | 14 | 0 | 11 | 67 | 15 |
| From there to 90% of the planes | 13 | 14 | 0 | 10 | 63 | 0.4 |
| 40 s: during a scan | 7 | 16 | 0 | 10 | 67 | 28 |
| From its end to 90% of the listings | 7 | 15 | 0 | 10 | 67 | 25 |
| From there to 90% of the planes | 13 | 20 | 0 | 11 | 56 | 27 |
| The limit: during a scan | | 13 | 0 | 7 | 80 | 24 |

So the machines mostly wait. At 144 s, about 0.23 s passes between a close and its end-of-file, and then 0.17 to 0.36 s from the last calibrated close to the last listing. Both are waits for a commit and its notice, and neither was traced further.

## Why the last were last

**At 144 s: slow machines with much to read.** The last three ranks of each scan had 0.7 to 2.8 GB to check, and took 0.5 to 1.0 s over it, while their hosts took 21 to 47% of their time. In the last scan their machines received 0.3 MB at most after the listing.
So their bytes were there, and 0.11.0's tail has gone. Only parts that are balanced by size, and kept off slow machines, would shorten this one.

**At 40 s: one busy chunk that a slow machine cannot pass on in time.** Such a chunk grows at up to 37 MB/s, and a slow machine sends about 100 MB/s at best.

| Scan | Listing, s | What the samples and records show |
|---|---|---|
| 0 | 9.8 | Calibration had closed everything after 0.7 s. Machine 471, which lost 55% of its time, had a chunk of 1.3 GB. It then sent about 840 MB more than the next scan explains, and the listing came as that ended |
| 1 | 0.8 | No machine was behind. The last rank then took 1.4 s to read |
| 2 | 4.3 | Machine 203, which lost 52%, was 3.9 s behind with a raw chunk of 1.2 GB. Also, 430 calibrators on 214 machines had their end-of-file about 2 s late, while many servers logged that machine 66 could be reached only through others |
| 3 | 6.6 | Calibration had closed everything after 0.4 s. **The cause was not found:** the next scan's traffic hides it |
| 4 | 3.1 | Machine 349, which lost 46%, was 150 MB behind with a raw chunk of 1.3 GB. Machine 422, which lost 42%, sent about as much after its close |

A task's `close` does not wait for the second copy, but the commit does, and the directory waits for every commit. That explains scan 0, though no trace of the commit confirms it.
Machine 471's chunk was for a rank on machine 461. Without named racks, copies must lie 40 places apart, so that chunk left its slow machine twice: as a second copy, and as the rank's cache. Sending the copy first, and feeding the cache from it, would halve that machine's load. That was not tried.

That rule of 40 places holds for 25 to 26% of the calibrated chunks. Calibrating machines sent 1.25 bytes for each of theirs, and ingest machines 1.02. So racks force 1.13 of the 1.13 to 1.14, and **the goal of 1.05 beside them is met.**

After the listing, three to nine ranks in each scan of 40 s spent over 0.5 s on one file, and the slowest read for 0.8 to 3.2 s. One had a share of 3.2 GB, which is more than a node may gather.

**Ranks that name nothing** fetch their first scan after the listing, in up to 29 s. That traffic lies on the second scan, whose calibration falls behind, so its listing took 33 s. From the third scan they are as quick as named ranks at that pace.

**A silent node** cost 2.3 s more than the scan before it. Its five chunks were begun again elsewhere 2.0 to 2.1 s after it stopped, and the last was done 3 s later. None of them was busy. A busy one has eight times as much to do again.

**A scan each second** keeps up: the thirtieth scan was no later than the first few. The median listing came after 0.57 s, where the goal is 0.15 and the barrier took 0.07. The last ranks were on machines that lost 19 to 66% of their time, and took up to 0.7 s over a plane.
All servers used 18 ms of CPU for each file, where 0.11.0 used 31.

## What stands in the way

1. Three waits for the catalog lie in a row: the raw chunk's commit, the calibrated chunk's, and the making of a plane. Each takes 0.1 to 0.4 s at a scan's end, and together they are up to half of the 1.4 s.
2. A rank with a large share on a slow machine is the rest.
3. Under load, one slow machine with a busy chunk holds the whole scan for seconds. Workers did better than tasks that are dealt their chunks, with listings after 0.7 to 2.0 s, but that is four scans against five.

## What the run took

The start took five minutes, and the six nights 22: 391 core-hours in all. The night of 144 s came last. It was added once the first night's figures showed that scans of 40 s could not be compared with 0.11.0's, and the silent night was cut from three scans to two to pay for it.
`weir ls` looked at a scan's directory four times during the workers' night, and outcomes were collected while later nights were starting.

Each night's start left 400 to 570 warnings that a node could be reached only through another. Those that were read named the first node, which has one core, and is also where the hosts meet.
