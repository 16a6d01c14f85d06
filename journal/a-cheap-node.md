# What a server costs while it waits

A server had 35 to 38 threads, and 1,000 did not form on one machine. The goal was a fifth of the idle cost. **We reached a half to two fifths.**

An idle server's time is nearly all waking up: 35 to 130 µs each time, in code and data that have left the caches. No function of ours had over 2% of the profile. So the work was to wake less often.

`bench/idle.py WEIR 300`, on 32 quiet cores, old and new in turn. The old build is `1bb4f3e`.

| | Before | After |
|---|---|---|
| Cores for 300 new servers | 1.13, 1.12, 1.24 | 0.57, 0.57, 0.61 |
| Once each has written a file | 1.55, 1.60, 1.66 | 0.66, 0.68, 0.69 |
| A server's wake-ups a second, then | 86, 90, 85 | 24, 23, 23 |
| Its threads | 35 | 15 |
| The night of real scans on five nodes: CPU-s/GB | 273, 251, 244 | 244, 246, 285 |
| Its close to end-of-file, p99, ms | 370, 332, 295 | 286, 336, 627 |

The changes were timed together. Each row has the threads that a change is for, in µs a second for a server that has written a file:

| Thread | Change | Before | After |
|---|---|---|---|
| Catalog | A node that leads nothing and awaits nothing sleeps through its ticks. A `timerfd` replaces Tokio's timer, which wakes twice for a sleep of over 64 ms | 2,370 | 1,500 |
| Standby | The same timer. With no replica it looks once a second, or when the lease is low | 1,120 | 310 |
| Workers | Three loops that polled for stalls and remains now wait to be told | 1,040 | 150 |
| Evictor | An idle process asks for its sockets' queues every ten seconds, and not twice a second | 770 | 250 |

No timeout or heartbeat has changed. An idle node sets its alarm for the first moment at which a silence would mean something, and a follower makes up the ticks that time its election.
A sleeping follower's standby stands in for it up to 0.2 s later. Sleeping followers took the catalog from 12.2 to 10.4 wake-ups a second, and one run could not tell the gain in time from noise.

The price is that each new deadline which a tick checks must keep the node awake, in `node/idle.rs`. The first to be missed was the hurry past a paused relay, and its scenario caught that.

Sleeping threads cost nothing but process ids. So a server alone on its host keeps them all, and pools shrink only where a host has more servers than cores.

## What is left

Two thirds is the catalog's messages: a lease a second, two pulses a second for each view, and five heartbeats a second for each replica.

| Not built | Why |
|---|---|
| Rarer pulses, or shards that stop their heartbeats while unused | A failure between two scans would be found by the next scan's writers |
| A voter's standby looks less often | Its lateness is how a limp is found |

## A busy night

It is no cheaper, at ten to twelve times the staged run's CPU time where the goal is three. One profile of the night of real scans, on eight cores, gave these CPU-seconds:

| The programs, with the staged run's 13 | Mounts | Catalogs | `weir run` | Workers | Links, and the servers' start | Evictors | Logs |
|---|---|---|---|---|---|---|---|
| 39 | 27 | 24 | 22 | 17 | 14 | 4 | 3 |

The goal allows 40 in all. The programs and the starting of `weir run` take more than that by themselves, so no change to the servers alone can reach it.
A first profile had counters for each process, at 199 Hz. It missed about a third of the time, and much of that of short processes.

## 1,000 servers on one machine

`weir bench night --only scans --nodes 1000 --memory 32MiB --spill 128MiB --scan-rounds 1 --scan-seconds 10` was run once on 32 cores, and **was cut off after 170 s with no result**.
By the machine's count of threads, the servers had started after 75 s, and the tasks ran from 80 to 140 s. The peak was 25,000 threads and 58 GiB. Whether the tasks succeeded is not known.

On eight cores, 250 servers imaged four scans of 400 chunks, each 1.0 to 3.9 s after its last close. In a profile of 120, a quarter of all samples were in `madvise`, probably from the division of the program's mapping at each server's start.

## 2,000 simulated nodes

`weir-measure scans --tasks --scans 2 --every-s 20 --message-us 80 --byte-ns 100 --handshake-us 1200 --nodes N` has one task write each chunk, and another calibrate it.
The costs are [those of the storm of tasks](task-storms.md): estimates for a one-core host behind a tunnel, which were not measured again. At 500 nodes they come near the real night's 0.22 s to end-of-file and 0.32 to 0.49 s to the firing.
This is one seed, from before grants and announced creates.

| Two scans, s | 500 nodes, 1,600 chunks | 2,000 nodes, 6,400 chunks |
|---|---|---|
| Longest start and create | 0.81, 0.73 | 4.6, 5.8 |
| Close to end-of-file, p99 | 0.23, 0.24 | 6.1, 1.2 |
| Last close to the firing | 0.31, 0.34 | 6.6, 17 |
| From there to the last task's end | 0.23, 0.18 | 0.1, 0.9 |

Both scans end, and **the firing breaks next**: four times the width takes 20 to 50 times as long. Tasks' ends do not. The cause was not traced. Each directory has one leader, and every node
takes every change of it, so the cluster's work grows with the square of its size. A sample of the simulator's own profile was mostly views applying entries.
The first things to try are views that are sent only the names which they wait for, and splitting a directory among shards.
