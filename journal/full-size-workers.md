# Where the time goes at full size: workers and parts

## The question

[With parts](full-size-parts.md), two scans at the observatory's pace were level with plain TCP, but under load a busy band on a slow machine held a scan for up to 12 s. Calibration was dealt in advance there. Under `weir work` it can be [kept off slow machines](dealing-by-size-and-pace.md), or moved, and that has never run together with parts.

1. What do five scans at the observatory's pace take with workers and parts, beside plain TCP?
2. Has the tail gone at 3.6 times that pace, and what does a node cost that falls silent 2 s before a close?
3. Does a scan a second keep up for five minutes, and with 1% of the workers at a quarter of their speed?
4. What do the listing, a `mkdir` with a create, `weir status` and `weir progress` take on 500 nodes?

One machine cannot say. It cannot hold a scan of 243 GB, and none of its hosts loses time to a neighbour. The tail comes from the worst few of 300 machines and 50 busy chunks, and the queue's load from 1,600 attempts at once. So the smallest cluster is the full one. Ten machines try the scripts first.

## The answer

**At the observatory's pace, the last plane came 1.2 to 4.4 s after the last close, and over plain TCP after 0.7 and 1.3 s.** That is worse than [parts with dealt calibration](full-size-parts.md), which took 1.3 and 1.5 s on other machines. The tail has moved to one machine: the one that leads the root group, which every attempt's start and end must pass.
It passed about 700 attempts a second, and a scan has 1,900. So workers do not keep up with a scan a second. Tasks that run all night do, until one of their machines is slowed.

Every byte was right, every image had each band once, and every scan was imaged. Each row is one night of f48554ae, and none was left out. No clock was out by more than 36 ms.

| Night: `weir bench night --preset full` with | Last close to last plane in each scan, s | To the summed image | Plain TCP: plane; image | File bytes sent for each written |
|---|---|---|---|---|
| `--workers --parts --scan-seconds 144 --scans 5 --seed 106` | **4.40, 2.75, 1.18, 2.02, 2.71** | 5.7, 7.8, 2.8, 6.2, 3.6 | 1.25, 0.67; 1.27, 0.69 | 1.02 |
| `--workers --parts --scans 7 --silent-in 5 --seed 101`: scans of 40 s | 6.0, 5.5, 3.7, 4.1, 3.2, **11.1** with the silence, 2.2 | 0.2 to 0.4 more | 0.87, 0.80; 0.96, 0.85 | 1.03 |
| Small chunks, `--workers --scan-seconds 3 --scans 7 --seed 201` | 0.70, 1.34, 0.98, 0.40, 0.57, 0.62, 0.53 | | 0.03 to 0.06 | 1.28 |
| Small chunks, `--workers --scan-seconds 1 --scans 20 --seed 205` | **It fell behind, by up to 20.5** | | | 1.45 |
| Small chunks, `--scan-seconds 1 --scans 300 --seed 204`: its first 178 scans | Median 0.70; slowest 1% 1.64; worst 1.66 | | Median 0.23; worst 0.31 | 1.18 |
| The rest, with three machines slowed for 60 s | **Up to 61**, and back to 0.9 by 46 s after that | | | |

Small chunks are `--chunk 128KB --pieces 4 --ranks 40`, with 1 GB for each server. Workers had 16 slots, and four machines offered to add the planes.
The machines had the same shape as before, but their hosts took only 4 to 7% of their time, where they had taken 8 to 11%. So fewer were slow, and that alone may explain a shorter tail.

**The limit** is plain TCP from its own last close. That close was 0.20 and 0.26 s late at 144 s, and weir's 0.12 to 0.36. At 40 s TCP's was 3.1 and 0.6 s late, and in the night of 3 s scans one of its writers was 7 to 10 s late. weir's median scan is 2.2 times TCP's worse one, and 4.1 times its better.

## Phases

Times are seconds from the scan's last close, until half, 90% and the last had finished. Tasks and files are counted, and not machines. A commit's time is when its writer's node heard of it.

| Phase | 144 s, the best scan | 144 s, the median scan | 144 s, the worst | 40 s, the median | Plain TCP, 144 s, its better scan |
|---|---|---|---|---|---|
| Calibration has closed | -0.01; 0.03; 0.22 | -0.19; -0.15; 1.31 | -0.10; -0.06; 0.45 | 0.05; 0.10; 0.35 | -0.17; -0.14; 0.11 |
| Its files have committed | 0.36; 0.40; 0.53 | 1.28; 1.41; 2.11 | 0.77; 1.10; 2.05 | 0.46; 0.48; 1.08 | |
| A part has started | 0.61; 0.62; 0.65 | 2.12; 2.14; 2.18 | 3.27; 3.30; 3.32 | 1.43; 1.46; 1.72 | 0.13; 0.14; 0.19 |
| It has read its files | 0.75; 0.83; 1.08 | 2.27; 2.34; 2.67 | 3.44; 3.59; 4.33 | 1.67; 1.84; 4.06 | 0.23; 0.36; 0.66 |
| It has closed its plane | 0.81; 0.89; **1.18** | 2.33; 2.39; **2.71** | 3.56; 3.68; **4.40** | 1.74; 1.88; **4.10** | 0.27; 0.39; **0.67** |
| The planes have committed | 1.33; 1.36; 2.04 | 2.60; 2.70; 2.95 | 4.17; 4.24; 4.86 | 2.25; 2.49; 4.20 | |
| The sum has its listing | 2.47 | 3.33 | 4.96 | 4.20 | |
| The image is closed | 2.83 | 3.56 | 5.67 | 4.36 | 0.69 |

| One request, s: the typical one; the slowest 1% | 144 s | 40 s | A scan a second, under `weir run` | Plain TCP, 144 s |
|---|---|---|---|---|
| Ingest's `mkdir` and create | 0.23; 0.32 | 0.19; 0.44 | 0.31; 0.89 | 0.03; 0.12 |
| A chunk's longest write | 0.03; 0.18 | 0.03; 0.12 | 0.002; 0.03 | 0.02; 0.17 |
| A close to its remote end-of-file | 0.11; 0.22 | 0.11; 0.22 | 0.10; 0.45 | 0.01; 0.10 |
| Making a plane | 0.06; 0.21 | 0.09; 0.49 | 0.09; 0.79 | 0.03; 0.11 |

| Share of the cores, % | Servers | Programs and tunnels | Disk | Taken by the host | Idle | Sent, MB/s a machine |
|---|---|---|---|---|---|---|
| 144 s: during a scan | 3 | 8 | 0 | 4 | 86 | 7 |
| From its end until 90% of the parts have started | 4 | 8 | 0 | 3 | 85 | 6 |
| From there to 90% of the planes | 15 | 17 | 0 | 5 | 64 | 6 |
| **The root's leader, in the 2 s after each scan** | 14 to 21 | 48 to 55 | 0 | 29 to 34 | **0 to 1** | |
| 40 s: during a scan | 6 | 15 | 0 | 4 | 75 | 25 |
| Plain TCP, 144 s: during a scan | | 4 | 0 | 1 | 95 | 7 |

So the machines wait, for one that has nothing to spare. `weir status` took 1.5 to 2.0 s in six calls during these nights, and `weir progress` 0.08 to 0.17 s.

## Why the last were last

**At 144 s: the root's leader.** It was machine 0 all night, which has one core, ingests eight bands, and is where the benchmark's hosts meet. Even in mid-scan it was 44 to 50% busy. After a close its server got only a sixth of the core. Its programs do little then, so most of the rest is presumably the tunnel's work on its packets.

| What waited for it | By how much |
|---|---|
| Calibrated files, which commit only after their attempt's success is logged | The median one committed 0.4 to 1.5 s after the median close |
| Its own raw chunks | They were the last to commit in four scans of five, after 0.9 to 1.9 s |
| The next scan's attempts | The median one started 1.5 to 6.2 s into its scan |
| The planes, and then the sum, which needs a slot | The last plane committed 0.2 to 1.7 s after its close, and the sum had its listing 0.1 to 2.6 s after that. Only the first of these waits is traced to it |

Parts started 0.07 to 0.2 s after the last commit in four scans, so [they no longer wait for the root](dealing-by-size-and-pace.md#a-parts-slot). In scan 0 that took 1.2 s, and at 40 s up to 1.1 s, for a cause that was not traced. The slowest part then read for 0.4 to 0.6 s, and for 1.1 s in scan 0.
The sum itself took 0.2 to 0.9 s, and in the four slower scans was still receiving planes at 76 to 136 MB/s.

In the night of 3 s scans, the lead passed to a machine with two cores just before the third scan ended. The three listings until then took 0.49, 1.09 and 0.75 s, and the four after it 0.26 to 0.42.
With a scan a second, the leader was never idle, and 545 to 741 attempts ended each second. Once ingest had ended, that rose to about 1,000.

**At 40 s: parts on machines that could not be told to be slow.** No busy band on a slow worker held a firing: but for the silent scan, the last commit came after 0.8 to 2.0 s, where it had taken up to 8. Six followers were moved for trailing.
But the slowest part read for 1.1 to 3.8 s. It was on machine 400 in five scans, which also led the root group from the second, and on machine 392 in two. Both had lost under 8% of their time before the close, so they had a nearly full pace and a full share. From the second scan they used two to three times the usual processor time for each byte, which on machine 400 includes its work as the leader. The next scan's attempts had also started late, and were catching up beside the parts.

**The silent scan was held by a move, and not by the silence.** The silent node's six chunks were begun again 1.5 to 1.6 s after it stopped, and their last committed 4.5 s after the last close.
But a busy chunk of 1.4 GB had been moved for trailing, 12 s into that scan. Its ingest machine, with one core and no idle time, had to send it all again, and was done 7.8 s late. [The move](moving-slow-work.md#a-follower-that-trails) cannot tell a slow follower from a slow source. A guard that came after this run stops such a band from being moved in every scan, but not the first time.

**A scan a second** was flat for three minutes: the medians of its minutes were 0.67, 0.79 and 0.62 s, and the listing's 0.39. Three machines with ranks were last in four scans of five, and had lost 22 to 42% of their time.
Then a program at real-time priority took three quarters of each core of three calibrating machines. Two of them kept up. The third also ran a rank, and had needed 40% of its cores while it lost a third, so it fell 56 s behind. Nothing can move a task of `weir run`, and the workers that could be moved do not keep up at this pace.

## What stands in the way

1. **Every attempt passes one leader,** which may be the weakest machine. Queues on the shards would spread that. A leader that is chosen by its cores, or that runs no tasks, would help too; neither was built. Until then, calibration under `weir run` is the quicker way on such machines.
2. **A pace sees only stolen time.** Processor time for each byte would have put both slow machines among the worst 32 of 300.
3. A move for trailing can cost a slow source its whole chunk again.
4. Ranks that name nothing, and parts with dealt calibration, did not run on this build.

The start took six minutes and the nights 33: 535 core-hours in all, with the trial. Outcomes were collected during the first scans of three nights, which may have slowed those.
