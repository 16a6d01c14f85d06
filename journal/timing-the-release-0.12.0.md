# The last timing of 0.12.0

On one machine, the main job takes 1.3 times as long as plain TCP on `uneven`, or 1.6 with parts, and twelve times as long on `rapid`. Neither shows a gain or a loss against 7a91932b. [A worker behind a slow link](#slow-and-crashed-nodes) misses its goal.

## Method

A release build of f48554ae, without debugging symbols, ran on an idle virtual machine with 32 AMD EPYC cores. There were two such machines, one after the other, with three turns each and no warm-up. The fixes that followed that commit were not timed.
Cells list the turns in order, and no run is left out. The machines had their host's processors only part of the time, and the slowest runs are mostly in the turns that waited longest.

| The wait for the host's processors in each turn, summed over the cores, s | |
|---|---|
| First machine: 7a91932b's nights, in 60 s | 1, 101, 1 |
| f48554ae's nights, bytes and stores, in 335 s | 93, 115, 3 |
| Second machine: tasks, bursts and slow nodes, in 210 s | 192, 1, 40 |
| The table of scans and `rapid`, in 135 to 187 s | 14, 18, 541 |

## Nights

These are `weir bench night --seed 11 --lead 2`, with three scans unless a row says otherwise. The two builds ran in turn, each with its own benchmark, and f48554ae's gives a worker twice the slots. No night failed.

| From the scan's end to the last plane, s | 7a91932b | f48554ae | Plain TCP |
|---|---|---|---|
| `uneven`, the worst scan | | 0.65, 0.66, 0.66 | 0.49, 0.53, 0.49 |
| With `--workers` | 0.66, 0.66, 0.73 | 0.63, 0.60, 0.71 | |
| With `--workers --parts`, whose sum takes 0.10 to 0.13 more | | 0.59, 0.87, 0.76 | |
| `--unnamed --steady --scans 4`, from the last close: the first scan | | 9.7, 8.7, 8.8 | |
| The worst of the other three | | 0.76, 0.73, 0.71 | |
| `--preset rapid --scans 40`: the median scan | 0.157, 0.366, 0.141 | 0.148, 0.427, 0.146 | 0.013, 0.015, 0.012 |
| The worst scan | 0.20, 1.25, 0.19 | 0.18, 0.75, 0.18 | 0.013, 0.016, 0.017 |
| On the second machine: the median scan | | 0.152, 0.145, 0.158 | 0.012, 0.012, 0.014 |
| The worst scan | | 0.18, 0.17, 0.44 | 0.014, 0.013, 0.017 |

Plain TCP ran 12 scans of `rapid`. On `uneven`, servers sent 1.20 bytes for each that was written, 1.17 to 1.22 with workers, 1.02 to 1.03 with parts, and 1.44 with unnamed ranks.

## Bytes

[Where the cost of a byte stands](where-bytes-stand.md) has the method and the ratios. The peer is SST, and tmpfs in the last two rows. Reads of a committed file are from an encrypted cluster's own copy.

| GB/s | By default | With `raw_closes = false` | The peer |
|---|---|---|---|
| stdio at 4 KiB | 4.22, 4.45, 4.32 | Not run | 3.03, 2.88, 2.81 |
| iostreams | 4.15, 4.22, 4.20 | Not run | 3.03, 2.88, 2.81 |
| Python | 0.32, 0.32, 0.34 | 3.81, 3.60, 3.68 | 3.03, 2.88, 2.81 |
| `read` and `write` | 0.17, 0.16, 0.17 | 3.17, 3.43, 4.01 | 3.03, 2.88, 2.81 |
| `pread` and `pwrite` | 3.03, 3.15, 3.82 | 4.51, 4.17, 5.02 | 3.03, 2.88, 2.81 |
| 1 MiB, plain | 4.53, 4.09, 5.06 | 5.07, 3.89, 5.56 | 3.40, 3.64, 3.66 |
| 1 MiB, encrypted | 3.08, 2.96, 3.51 | 2.80, 2.68, 3.42 | 3.40, 3.64, 3.66 |
| `read` of a committed file at 4 KiB | 0.22, 0.20, 0.22 | 2.48, 2.15, 2.23 | 3.67, 3.07, 3.83 |
| The same at 1 MiB | 4.35, 4.57, 3.93 | 6.99, 6.46, 8.21 | 5.13, 6.05, 6.04 |

Encrypted pairs were 3 to 9% slower with the declaration in every turn. The cause was not traced.

## Tasks and bursts

| Five nodes on eight cores | |
|---|---|
| `bench/attempts/attempts.py WEIR work`: the firing, ms; CPU a chunk, ms | 900, 838, 822; 14.8, 14.6, 14.0 |
| `run` | 539, 438, 388; 9.4, 8.2, 7.8 |
| `true --chunks 3200`: tasks a second; CPU a task, ms | 1,051, 1,471, 1,573; 5.0, 4.6, 4.5 |
| `output --chunks 3200` | 448, 649, 724; 10.9, 10.2, 9.3 |
| `weir-telescope`, 1,600 chunks in scans of 5 s with no gap: the firing in three scans, ms | 895 to 1,249, 774 to 941, 658 to 753 |
| Their images | 1,111 to 1,480, 936 to 1,157, 839 to 1,002 |
| The fourth scan's firing, while the tasks exit | 1,442, 1,187, 1,189 |
| CPU a chunk, ms | 11.3, 9.2, 8.7 |

## Slow and crashed nodes

Four nights ran at once, each on eight cores of its own, with [this method](where-slow-and-full-nodes-stand.md#method). No byte was wrong.

| | The latest image, s | A healthy writer's longest call, ms |
|---|---|---|
| A straggler, with tight memory | 1.6, 1.3, 1.6 | 175, 37, 38 |
| A calibrator behind 20 Mbit/s | **3.7, 4.4, 5.1** | 203, 46, 69 |
| An imager behind 20 Mbit/s | **3.7, 3.4, and only 6 of 10 images** 15 s after the last scan, when that night was stopped | 140, 22, 59 |
| The root's leader behind 1 Mbit/s | 2.7, 1.8, 2.2 | 185, 41, 55 |
| A follower that trails | 0.30, 0.36, 0.37 | |
| A worker at a quarter of the speed | 0.46, 0.46, 0.49 | |
| An ingest server is killed, and loses its 4 open chunks | 2.2, 2.2, 2.2 | 30, 30, 30 |
| It is paused, and loses the same | 2.2, 2.2, 2.2 | 30, 30, 60 |

## The table of scans

`bench/many-scans WEIR 8 36000 remove`, with 32 shards, kept all 36,000 rows as done. `weir progress` took 0.38, 0.40 and 0.55 s, as the medians of five calls.

[Where stores stand](where-stores-stand.md#times) has the stores' figures.
