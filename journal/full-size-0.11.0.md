# Where the time goes at full size: 0.11.0

**At the observatory's real size, an image comes 5 to 47 s after its scan's last close, and the hardware needs 0.5 s.** Nine tenths of the ranks are done far sooner, and the machines are mostly idle.
Every byte was right, no task gave an error, and every image came, also when a node fell silent.

All figures are of 5b1eb715 (0.11.0), from one cluster and one night of each kind. Independent testing measured them with programs of its own, on which [`weir bench night`](a-night-as-the-benchmark.md) was then modelled. Paths are below `crates/`.

## The night

| | |
|---|---|
| Machines | 200 with one core and 4 GiB ingest. 300 with two cores and 8 GiB calibrate, and each runs one imaging rank |
| Servers | Encrypted, with `--prefault`, 2.8 or 5.9 GB of memory, 20 GB of spill, and no named racks |
| A scan | 1,600 chunks, 243 GB, each written in 144 even parts. A chunk has 60 to 185 MB, but one band in 32 is eight times as busy |
| Who reads what | Bands are dealt afresh in each scan to 2,400 calibrators and 300 ranks. A rank names its five or six files with `--will-read`, lists the directory, checks them, and writes a plane of 256 KiB |
| Rules | `"close"` everywhere. Raw is kept `until` its calibrated file, and that `"until-read"` |
| The limit | The same programs and sizes, in scans of 40 s, over plain TCP, with one barrier in place of the firing. It has no encryption, log or plane |

The machines are virtual. Their traffic goes through tunnels on their own cores, an idle round trip takes 2 ms, and one fetch runs at about 0.1 GB/s. Processors differ by up to a factor of two, and their hosts take 4% of the time on average, and over half on a few.
A packet is delayed if its machine has not sent to that peer for half a minute. Each clock was measured against one machine's before each night.

## Under `weir run`, with scans of 144 s

Times are seconds from the scan's last close, until half of the machines, 90% and the last had finished.

| Phase | weir, scan 1 | weir, scan 2 | The limit, scan 1 | The limit, scan 2 |
|---|---|---|---|---|
| Ingest closes | -0.08; -0.06; 0 | -0.21; -0.18; 0 | -0.59; -0.55; 0 | -0.57; -0.55; 0 |
| Calibration has end-of-file | 0.31; 0.33; 0.40 | 0.14; 0.18; 0.49 | -0.56; -0.49; 0.03 | -0.56; -0.48; 0.03 |
| A rank has its listing | 0.61; 0.63; 0.69 | 1.23; 1.24; 1.33 | 0.07; 0.08; 0.11 | 0.05; 0.06; 0.06 |
| It has read its files | 0.72; 0.88; 17.4 | 1.35; 1.46; 4.7 | 0.14; 0.25; **0.51** | 0.12; 0.21; **0.40** |
| It has closed its plane | 0.83; 0.98; **17.5** | 1.45; 1.56; **4.7** | | |
| Its `weir run` has ended | 1.78; 1.78; 17.5 | 1.97; 1.98; 4.8 | | |

One machine closed 0.6 s late in both scans of the limit, which hid the others' last bytes. So the limit may be up to 0.3 s higher.

| One request, s: the typical one; the slowest 1% | weir | The limit |
|---|---|---|
| A writer's `mkdir` and create | 0.47; 0.74 | 0.03; 0.14 |
| A close to its remote end-of-file | 0.37; 0.52 | 0.012; 0.11 |
| Making a plane | 0.10; 0.21 | |

| Share of the cores | Servers | Programs and tunnels | Disk | Taken by the host | Idle | Sent, MB/s a machine |
|---|---|---|---|---|---|---|
| From the closes to the listing | 5 to 11% | 10 to 12% | 0 | 4 to 5% | 73 to 80% | 6 to 15 |
| From there until 90% of the ranks are done | 14 to 17% | 16 to 20% | 0 | 5% | 59 to 65% | 2 to 3 |

The night sent 1.2 bytes for each written. What the idle machines waited for was not traced, but it lies between a close and the catalog's notice of it.

**Why the last were last.** Twelve and four ranks read at under 1.5 GB/s, where half read at over 6. Each of the slowest spent nearly all its time on one file, and received up to 1.1 GB after the firing. Their own files would have fitted in memory.
A task's room is divided equally among its files (`weir-node/src/gather/watch.rs:140`), and one file gets a quarter at most (`room.rs:42`). So only the start of a large one is gathered, unless it comes as the second copy.
A throwaway build with neither limit confirmed that on one host, in the first night below with one band in 20 busy. Three seeds' worst scans fell from 0.93, 1.35 and 1.86 s to 0.43, 0.40 and 0.58, where plain TCP took 0.21 to 0.25. It did not bound memory.

## Pushed further

| Night | Last close to image, s | What was seen |
|---|---|---|
| `weir work` calibrates; scans of 40 s | 21, 26 and 47 | The same tail, on 16 to 52 ranks. One rank waited 46 s for one file while its machine was 89% idle, for no known reason |
| Its first scan | | The listing came after 4.0 s, and in the third scan after 0.8. Machine 0, a voter of the root group, was 1% idle meanwhile. A create took up to 3.0 s |
| Its second scan, with one calibration node silent from 2 s before the close | | The listing came after 12.4 s: 8 until the node was retired, 3 to calibrate its chunks again, and 1.3 to fire |
| Ranks name no files; one scan | 36; half of the ranks 9, and 90% 17 | They received 382 GB after the firing for a scan of 245. Fetching the largest share takes about 25 s, so only knowing beforehand can reach the limit |
| Chunks of 100 KB, one imager, five scans of 8 s | 0.87 to 1.09 | The listing came after 0.5 to 0.7 s. 0.8.0 took 2.2 s on other machines |
| A scan each second, of 128 KB chunks, with 40 ranks, for 30 s | 1.0 to 7.9; median 4.8 | In five scans that were examined, 90% of calibration was done within 0.2 s, and the last was always one machine, whose host took 54% of its time. Its server took 30%. All servers used 31 ms of CPU for each file |

## The same on one host

The tail needs only slow links. These are three runs on an idle machine with 32 cores, with each host in a network namespace.

| Night | weir, s | Plain TCP |
|---|---|---|
| 30 hosts of 512 MiB with links of 400 Mbit/s; 96 chunks of 12 MB, as uneven as above, in scans of 12 s; 18 ranks. Each run's worst of three scans | 1.5, 0.35, 1.5 | 0.20 to 0.23 |
| The same under `weir work` | 1.9, 1.2, 2.3 | 0.22 to 0.34 |
| The same, with ranks that name nothing but read the same bands in every scan. All twelve scans | 5.9 to 17 | 0.20 to 0.23 |
| 50 hosts with no cap; 160 chunks of 128 KB each second; four ranks. Each run's median | 0.15 | 0.003 |
| The same, four times a second: each run's median; its worst | 0.18 to 0.25; 0.23 to 0.45 | 0.003; 0.01 to 0.03 |

## What such a run takes

Starting the 500 machines took five minutes, and the six nights took seventeen: 300 core-hours in all. Ten machines showed none of the tail, but were enough to try the scripts.
Clocks differ by tens of milliseconds, so measure them. Reduce each machine's logs to 100 KB before you fetch them.
