# Where the time goes at full size: parts

## The question

[On 500 machines](full-size-0.12.0.md), ranks imaged a scan 1.4 s after its last close at the observatory's pace, and 2.5 to 12 s after it at 3.6 times that pace. Plain TCP was not run at the observatory's pace.

Do [parts](parts.md) image a scan as soon as plain TCP does? What does plain TCP take with scans of 144 s? Where is the tail now, with parts, and with ranks whose caches are [fed from the second copy](feeding-a-cache-from-the-second.md)?

One machine cannot say. It cannot hold a scan of 243 GB, and none of its hosts loses time to a neighbour. The tail comes from the worst few of 300 machines and 50 busy chunks, so the smallest cluster is the full one.

## The answer

**At the observatory's pace, parts had their last plane 1.46 and 1.25 s after the last close, and plain TCP 1.70 and 1.25 s.** The summed image came after 2.6 and 1.9 s, and over plain TCP after 1.8 and 1.4.
That is two scans each. In its first, plain TCP's barrier took 0.77 s where 0.13 sufficed in the second, and without that it would have been the quicker. So parts are level with the limit here, and are not shown to beat it. They are no quicker than ranks were on the last cluster.

**At 3.6 times that pace, the tail of up to 10 s remains,** with parts and with ranks. It lies before the firing, on a slow machine that cannot pass its busy chunks on even once.

Every byte was right, every image had each band once, and no task gave an error. The machines were of the same shape as before, and their hosts took 8 to 11% of their time. No clock was out by more than 30 ms.
The build was f5ed5f62 with parts' second copies, the feed and the slices. Later changes did not run here. The benchmark's earlier `--parts N` is now `--pieces N`.

| Night: `weir bench night --preset full` with | Last close to last plane in each scan, s | To the summed image | File bytes sent for each written |
|---|---|---|---|
| `--parts --scan-seconds 144 --scans 2 --seed 106` | **1.46, 1.25** | 2.58, 1.94 | 1.01 |
| The same over plain TCP, with dealt ranks | 1.70, 1.25 | 1.79, 1.42 | 1.00 |
| `--parts --scans 4 --seed 101`: scans of 40 s | 3.8, 2.8, 9.4, 1.19 | 5.6, 5.0, 10.1, 1.9 | 1.01 |
| `--scans 4 --seed 101`: named ranks | 7.9, 2.2, 12.7, 2.6 | | 1.14 |

## Phases

Times are seconds from the scan's last close, until half of the machines, 90% and the last had finished.

| Phase | Parts at 144 s, scan 1 | Plain TCP, the same scan | Parts at 40 s, the worst | Ranks at 40 s, the worst |
|---|---|---|---|---|
| Calibration has closed | -0.09; -0.05; 0.31 | -0.22; -0.16; 0.16 | 0.08; 0.12; 0.70 | 0.03; 0.07; 3.08 |
| A part has started, or a rank has its listing | 0.68; 0.70; 0.72 | 0.22; 0.25; 0.29 | 8.35; 8.38; 8.48 | 10.9; 10.9; 11.1 |
| It has read its files | 0.83; 0.93; 1.20 | 0.33; 0.47; 1.16 | 8.51; 8.69; 9.33 | 11.1; 11.4; 12.6 |
| It has closed its plane | 0.88; 0.99; **1.25** | 0.39; 0.68; **1.25** | 8.60; 8.81; **9.40** | 11.3; 11.5; **12.7** |
| The image is closed | 1.94 | 1.42 | 10.1 | |

For the scan of 144 s, the first row counts tasks, and not machines.

| One request at 144 s, s: the typical one; the slowest 1% | Parts | Plain TCP |
|---|---|---|
| Ingest's `mkdir` and create | 0.30; 0.52 | 0.03; 0.15 |
| A chunk's longest write | 0.03; 0.21 | 0.02; 0.18 |
| A close to its remote end-of-file | 0.12; 0.33 | 0.02; 0.15 |
| Making a plane | 0.08; 0.19 | 0.06; 0.23 |

| Share of the cores at 144 s, % | Servers | Programs and tunnels | Disk | Taken by the host | Idle | Sent, MB/s a machine |
|---|---|---|---|---|---|---|
| Parts: during a scan | 3 | 7 | 0 | 8 | 82 | 7 |
| From its end until 90% have started | 6 | 10 | 0 | 8 | 76 | 9 |
| From there to 90% of the planes | 14 | 15 | 0 | 9 | 62 | 7 |
| Plain TCP: during a scan | | 4 | 0 | 3 | 93 | 7 |

So weir starts the reading 0.4 s later than plain TCP, and parts win that back. Their largest share was 1.5 to 1.6 GB, where the deal's was 2.7 to 2.8, and their longest read 0.5 to 0.6 s against 0.9.
The 0.4 to 0.5 s from the last calibrated close to the last part's start holds [the commits' queue](where-a-burst-waits.md), the split and the slots. Ranks took 0.4 to 0.5 s for the same span, in their two scans with no backlog.

## Why the last were last

**At 144 s: machines that lost 36 to 59% of their time.** They had been given 0.5 to 0.7 GB, where the mean is 0.8, and still took 0.4 to 0.6 s. So they were three or four times as slow as the others, where their pace said two.
The sum then waited 0.4 s for the planes' commits in scan 0, and took 0.8 s to bring 79 MB to one machine.

| At 40 s | The firing was held by |
|---|---|
| Parts, scan 2 | Machine 473, which lost 63% of its time. It sent 44 to 51 MB/s, and was 220 MB behind with a second copy for machine 244, which was receiving 120 MB/s |
| Parts, scan 0 | Machine 423, whose calibration was 1.8 s behind |
| Parts, scan 1 | **The cause was not found.** Calibration had closed everything after 0.3 s, and the parts started after 1.7 |
| Ranks, scan 2 | Machine 412, which lost 40%, and sent 67 to 80 MB/s. It was 580 MB behind, nearly all of it for one machine |
| Ranks, scan 0 | Calibration on machine 339, which lost 73%, was 3.4 s behind. Machine 487 then sent 960 MB more, mostly to two ingest machines. That looks like second copies that were begun again, but no trace confirms it |

The samples do not show whether a cache was fed from a second copy. The feed did not shorten the worst scan, in which one receiver had nearly the whole backlog.
After their start, the slowest parts read for 0.5 to 1.5 s in these scans, and the slowest ranks for 1.4 to 1.6.

The three nights' outcomes hold 13 warnings, where each start had left over 400. Those that were read were of held-up catalogs and leads that were handed over. In no scan did many calibrators have their end-of-file late together.

## What stands in the way

1. A busy band that is dealt to a slow machine. Only moving its calibration can help, which `weir work` may do. That was not run with parts here.
2. A second copy that is begun again late costs its whole size, from a home that is already behind.
3. Stolen time understates how slow a machine is.

The start took six minutes and the nights 17: 330 core-hours in all.
