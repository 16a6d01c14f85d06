# Readers that fall behind: how spill shares the disk with the log

`weir bench retention` spilled most of its night, and the night of `weir bench spill` gave writers 66 to 77% of their limit. Figures
are for 8 cores. *Busy* is a 32-core VM with a load of 20 to 100 from other work. *Idle* is a VM that ran nothing else, and was about
60% as fast in memory.

## The cause

A calibration task has 9 ms for each file at that night's pace. Timers in it showed that reading and writing take 1.3 of them. Creating
the output takes the most, because its directory is new: that is three log entries and a look at the leader, one after another.

| Busy, at 0.64 GB/s, one run each | Sync: mean, ms | p99 | Creating an output, ms | Spilled, % of the night |
|---|---|---|---|---|
| With syncs skipped (a throwaway patch) | 0 | 0 | 2.4 to 2.7 | 0.4 |
| Before, while it spills | 0.6 to 0.8 | 6 to 7.4 | 6.8 to 8.6 | 168 |

With nothing spilling, a sync took 0.2 ms and a create 3 to 4. `fio` shows why: a sync waits for all that is on its way to the disk.
Beside three direct writers its median is 1.1 ms if they write 512 KiB at a time, and 12 ms if 4 MiB. They moved 2.5 and 2.3 GB/s.
So once readers lagged by 50 ms or so, spill made them slower than the writers, and they stayed behind.

## How deep a queue

The calibration tasks were stopped for 0.3 s, 2 s into a night of 24 times memory. Runs alternated, on the busy VM.

| | Spilled, % of the night | Writers kept their pace, of 4 runs |
|---|---|---|
| Four writes of a 32nd of memory (3a4dabe) | 146, 153, 84, 153 | 0 |
| One piece, or all four writes once half of the headroom has gone (e7ab439) | 144, 34, 26, 32 | 3 |
| A piece more for each batch that begins with writers about to wait | 42, 150, 14, 23 | 3 |
| **The same, but only after 16 such batches in a row (kept)** | 47, 19, 24 | 3 of 3 |

The last three rows also have the two changes below, and are within each other's noise. The kept one had no bad run. A fixed depth of one
piece had the quickest syncs, but would waste a disk with a long round trip (reasoned).

## Loading the next files

Loading ahead within a file does nothing for its first read, and a chunk here is one or two reads. The first read of a spilled file now
loads the beginnings of the next three of its step. A lagging task's `open` went from 2.0 ms to 0.8.

## Writing over freed space

`fio` overwrote at 5.3 GB/s where it appended at 2.3. So freed space waits up to half a second for another write to take it. In the
`spill` night 37 to 50% of the writes do. Segments that an index has named are left out, so a stale index still finds only its own bytes or a hole.
Smaller batches, to fit more gaps, and a smaller window for readers changed nothing that showed in one run each.

| `weir bench spill`, readers also write: x the limit | 3a4dabe | With all three changes |
|---|---|---|
| Busy, alternating | 1.00, 0.88, 0.85 | 0.95, 1.25, 1.22 |
| Idle, alternating | 0.80, 0.68, 0.67 | **0.76, 0.74**, 0.82 |
| Idle, at fd83928 | | **0.74**, 0.88, 0.92 |

**Three of those six idle runs still miss 0.8.** Their readers ran at 0.64 to 0.66 of the writers' speed, and not at half, because
their pace is half of the limit. The disk takes [their output too](spilling-nothing.md#what-a-disk-allows).

## The whole night

| `weir bench retention`: spilled, % of the night | 3a4dabe | Now |
|---|---|---|
| Busy, alternating, at a load of 40 to 80 | 0, 41, 101 | 0, **120, 21** |
| Idle, alternating | 183, 184, 183 | **181, 183, 183** |
| Idle, a fifth as long, with the scratch folder on tmpfs | | 166, 157, 166 |
| Idle, `--pace 75MB`, which is 0.3 GB/s | | 0, 0, 0 |

A wrong guess: that the disk explained the idle VM too. Its readers fall behind with no disk at all, and the night goes at 0.40 to 0.43 GB/s.
**So the night at 0.5 GB/s remains a miss there.** What is left to cut is the create in a new directory. Sending both halves of a `mkdir` at
once would show a name whose directory does not exist yet, which is how half an `rmdir` looks. It was not built.

Holding the writers in place of spilling would hide the lag, and is [the design that lost](full-memory.md#lagging-readers-spill-early-or-slow-the-writers).

## Memory

That night passes through 220 directories a second, and a view of each was kept, and pulsed, for 30 s. A node with over 256 views now
drops small ones after the timeout and 3 s. Any sooner, and a relay that had been cut off could hand back an older one (reasoned).

| The largest server in each third of a night that spilled only its results, MiB | |
|---|---|
| 3a4dabe, busy | 125, 135, 138 |
| Now, busy | 119, 124, 130 |
| Now, idle, at 0.3 GB/s | 118, 124 to 128, 128 to 132 |

**That is still a rise of a tenth**, within a limit of 160. The night leaves 40,000 names, 8,900 directories and 4,400 images, which by
[their stated costs](heap.md#what-a-file-costs) are most of it. From 136 MiB on, the arena gives way to them.
