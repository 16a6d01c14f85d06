# Figures of earlier releases

The manual gives only the present release's figures. These stood in it until 0.12.0, and each names the release that it was measured on.

## Figures

Release 0.11.0, on a virtual machine with 32 AMD EPYC cores that ran nothing else, though its host did. All use `--cores 8` unless said.
A range covers [three runs](cost-of-the-fixes.md#the-release). The worst is included, though it waited long for its host, and each ratio is taken within one run. A figure is bold if any run missed its goal.

| `weir bench …` | | | Goal |
|---|---|---|---|
| `pairs --run-ms 300 --systems weir,weir-plain` | Four pairs, at calls of 64 KiB and 1 MiB: encrypted | **2.1 to 3.0 GB/s**, at 2.3 to 3.4 CPU-s/GB | 3 |
| | Plain ([half of this on two other machines](timing-0.9.0.md#plain-pairs), with 0.9.0) | 3.1 to 4.9 GB/s | |
| `small-files` | Files a second | **980 to 1,400** | 10,000 |

The programs of `pairs` have one thread each. In a program with more, `read` and `write` [go through the mount](../docs/preload.md), so small calls are much slower than here.

These are of release 0.10.0, from [three runs](timing-0.10.0.md#the-release) on the same kind of machine, or seven for the speed, CPU time and bytes:

| `weir bench …` | | | Goal |
|---|---|---|---|
| `staged --only flat-out --chunk 75MB --scheduled --writers 8 --calibrators 8 --scans 6 --memory 5GiB` | 7 GB in chunks of 150 MB (flat out doubles `--chunk`) | **1.35 to 1.62 GB/s**, at 4.6 to 5.5 CPU-s/GB | 2 |
| | CPU time, times staged | 4.6 to 6.0 | |
| | Last close to last image | 1.3 to 2.5 s | |
| | Longest writer stall | 0.2 to 2.8 s | |
| | Bytes sent for each written | **1.23 to 1.40** | 1.1 |

These are of release 0.9.0, from [three runs](timing-0.9.0.md#the-second-series) on the same kind of machine:

| `weir bench …` | | | Goal |
|---|---|---|---|
| `staged --only paced,flat-out` | Paced: last close to last image | 0.49 to 0.77 s | |
| | The same, times sooner than staged | **4.5 to 6.7** | 10 |
| | The same, times the work on the last scan | **5.3 to 7.7** | 1.1 |
| | The same, times the work left at the last close | 1.15 to 1.22 | |
| | Flat out | **0.88 to 1.1 GB/s**, at 6.8 to 8.0 CPU-s/GB | 2 |
| | Flat out: last close to last image | 0.38 to 0.44 s | |
| | Longest writer stall: paced; flat out | 24 to 32 ms; 51 to 78 ms | |
| | Bytes sent for each written: paced; flat out | 1.05 to 1.07; **1.10 to 1.12** | 1.1 |
| `latency` | A small record to a remote reader, p50; p99 | 110 to 170 µs; 220 to 540 µs | 200; 1,000 |
| | Close to remote EOF at half of capacity, p99 | **6.4 to 12 ms** | 5 |

## What the figures mean

| Figure | Definition |
|---|---|
| Last close to last image | From the last call of `close` by ingest to the return of the last image's `close` |
| Work on the last scan | The CPU time that imaging spends on the last scan in the staged run. No file system can finish sooner |
| Work left at the last close | How long after that close the last image would come if imaging took the CPU time that it did, and nothing ever waited. It is more than the last scan's if a task is still behind after a long scan |
| GB/s | Bytes written by the first step, over the time from the first create to the end of the last step. In a night each such byte is written twice and read twice |
| CPU-s/GB | User and system time of the programs, `weir run` and the servers, for the same bytes |
| Longest writer stall | The slowest single create, `write` or `close` of any ingest task |
| Close to EOF | From the writer's *call* of `close` to the reader's end-of-file. It includes any time by which the reader lags |
| Bytes sent for each written | File bytes that servers sent each other, over the raw and calibrated bytes written |
| Resident | The largest resident memory of any one server, sampled every 100 ms |
| Size lag | From the return of a `write` to the first `stat` on another node that shows it |

"Times sooner than staged" grows with the number of scans, because the staged run does all its calibration and imaging after
the last close. "Times that work" does not, but it charges weir for any backlog of the imaging tasks. "Times the work left" does neither.

## How the others are run

| System | Set-up |
|---|---|
| TCP | One loopback connection for each file, with cubic |
| Bare chain | Writer, FUSE, recycled blocks, TCP, FUSE, reader. No catalog, checksum, encryption or second copy |
| Staged | One local folder, with no `fsync`, so usually the page cache. A real staged run, on a shared disk, is slower |
| ADIOS2 2.12 SST | The programs rewritten for its C API: one put a call, one step and one get a MiB, `DataTransport=WAN,QueueLimit=16`. One copy. The stream is opened before the timing starts |
| MooseFS 3.0 | Two copies on tmpfs, two mounts, `mfscachemode=DIRECT`, 2 MiB of read-ahead, the host's default congestion control. It gives a false end-of-file on a growing file, so readers are told each size and poll for it |
| CAPIO | Not run, as it has no package. Its figures are from another machine, and those for pairs are scaled by TCP's speed |

## Workers

Four servers, with a worker of 8 slots on each, ran on one idle virtual machine with 32 AMD EPYC cores. The rates cover [three runs](cost-of-the-fixes.md#figures) of release 0.11.0,
and the delay covers [four runs](timing-0.10.0.md#workers-and-large-chunks-again) of release 0.10.0. Bold misses the goal.

| | | Goal |
|---|---|---|
| Tasks a second, with the command `true` | **1,430 to 1,640** | 2,000 |
| The same with `cp {} '{mount}/out/{1}'` | 670 to 690 | |
| From a create to its command's start, on 0.10.0: p50; p99 | 12 ms; 14 to 19 ms | p99 of 20 ms |

For a rate, 1,600 files of two bytes are committed first, and the time runs from the workers' start to the last one's exit.
For the delay, the workers are already waiting while a task creates 300 files, 20 ms apart. It runs from just before each `open` to the time that the command, `date`, prints.
Expect a longer delay now, since each attempt first asks the catalog whether its input has been freed.

On release 0.10.0, a lost node's attempts were running elsewhere 0.14 to 0.50 s after it counts as lost, where the goal is 1 s. That is over [18 kills, pauses and cuts](unattended-night.md#taking-over)
among eight servers on two cores, by `sudo python3 -m promises.takeover WEIR --turns 6`.

The rest is of builds from before release 0.4.0, unless it says otherwise.

## A night with faults on 47 hosts

This is one [drill](../docs/testing.md#what-a-fault-costs-the-other-nodes), on virtual machines with two cores, 3 ms apart, in ten named racks.
They wrote 750 MB/s in scans of six files, about half of what they could. Every promise was kept, and no committed file was lost. Bold misses its goal.

| Fault | A healthy writer's longest call, ms | The latest image of a spared scan, s |
|---|---|---|
| None | **101** | 0.1 |
| A holder is killed; paused; limping | 99; 132; 74 | 0.2; 1.0; 0.2 |
| A holder is full; cut off | 88; 183 | 0.2; 0.2 |
| A shard's leader is killed; paused; limping | **300; 1,437; 417** | 0.3; 1.7; **3.2** |
| It is cut off from a third of the others; from all | 60; 218 | **3.3**; 1.3 |
| A rack of five is cut off; killed | **611; 672** | 0.8; 0.7 |
| Goal | 100 with no fault, and otherwise 250 | 3 |

- Each call over 250 ms was the `mkdir -p` of a scan's directory. Any create now waits out the election of a leader, which takes about a second.
- Killed nodes had a backlog when they came back. Eight seconds later their own writes still took up to 227 ms, and one image came 5.2 s late.
- After a node with 5 GB was killed, every file had two copies again in 4.2 s. That is **4 times** as fast as that node had sent them; the goal is 10.

## Other loads

These were measured on release 0.1.0, on 500 hosts of one core.

| | |
|---|---|
| An idle server; the root group's leader | 0.2% and 1.6% of a core |
| Each host streams to the next | 70 MB/s a node, where plain TCP made 79 |
| 300 hosts read one file of 32 MB | 2.9 s |
| Creates into one directory | 9,000 a second |
| 2,400 readers poll its 50,000 growing files | Sizes trail by 0.32 s at p99. A first `stat` takes 2.4 s |
| A host with 10,000 files open is destroyed | All 2,400 readers have `EIO` within 7.6 s |

On one machine with 32 cores, 300 idle servers of release 0.10.0 took 0.6 to 0.7 cores in all, and had 15 threads each (`bench/idle.py WEIR 300`).

[The simulator](../docs/simulator.md) goes on to 2,000 nodes, where a scan of 6,400 chunks [takes seconds to fire](a-cheap-node.md#2000-simulated-nodes).

## Running it

[`weir bench night`](../docs/performance.md#an-observatorys-night) runs a night on many hosts. For the other loads, copy `bench/scale` to hosts named `h0`, `h1` and so on, with `weir` and `weir-telescope` on their `PATH`.

```
weir init --host "$(seq -s, -f h%g 0 499)" --pipeline bench/scale/pipeline.toml --mount /tmp/weir/mnt --memory 2GiB

# On every host I at once, for each PHASE of: up idle ring tcp fire popular polled doomed
bench/scale/scale.py run PHASE --index I --count 500 --names h%d --mount /tmp/weir/mnt --out figures

bench/scale/scale.py summary FOLDER_WITH_ALL_HOSTS_FIGURES
```

In `doomed`, kill host 1 between 80 and 150 s after the start.

## Sizing a night of 60 TB

The night has 400,000 raw files of 150 MB from 200 hosts, and as many calibrated ones from 300. Every result here is **projected**:
the third column says which measurement it rests on.

| Need | Result | From |
|---|---|---|
| Memory and spill, if all is kept | 240 TB in all, 480 GB a host on average. Give each twice its part, since the first step may fill only 54% of a node | Two copies of both products; [the steps' shares](../docs/memory.md#why-a-full-cluster-drains) |
| The same, with `keep = { until = … }` | The steps' lag times their rate. Ten minutes at the average 8.5 MB/s of an ingest host is 5 GB, so give it 10 GB | Arithmetic |
| Memory for a burst | 3 GB for each second at the peak that readers and the disk cannot take | Spilling writers go at [most of the disk's speed](timing-0.4.0.md#measured-only-on-release-030) |
| Network | 27 Gbit/s out of an ingest host at its peak of 3 GB/s; 75 Mbit/s on average | 1.11 sends for each byte. It is twice that where a reader cannot be the second copy |
| Cores for weir at that peak | 7 to 10 of family 25, for both ends together, encrypted, with the programs' own calls | [CPU-seconds a GB](earlier-figures.md#figures) of `weir bench pairs`, measured on one host |
| Catalog | 31 shards on 155 hosts, at about 5 MB a replica | 800,000 files at 200 bytes, [measured](heap.md#what-a-file-costs) |
| A view of 50,000 growing files | About 5 MB on each host that looks, and up to 21 MB/s through a relay | The simulator |
| Creates | The average of 11 a second is nothing. One directory takes twice the peak of 4,000 | [Other loads](#other-loads) |

## Fault tests on separate machines

The last runs on separate machines were of a build from before release 0.4.0:

| Where | What was run | Result |
|---|---|---|
| 12 hosts | 35,000 tasks under crashes, pauses, partitions, a slow disk, a destroyed host, and real power cuts of one host and of all | No wrong answer, and nothing lost that was 90 s old. **P32 was broken** |
| 47 hosts | 46,000 tasks and 13 faults, with two racks lost | Every promise was kept; [some goals were missed](earlier-figures.md#a-night-with-faults-on-47-hosts) |
