# Second copies while every node spills

**The problem.** With chunks of 150 MB and nodes of 256 MiB, ingest and calibration sent up to two bytes for each written, and more on a busier disk. Nothing bounded the bytes that had one copy.

**The causes.** A frame waited 20 ms for memory, and a busy disk takes 40 to 100 ms for a batch. So the frame was skipped, with all that was behind it in the socket, and the paused second was raced.
Meanwhile the writer ran ahead, and its node spilled unsent bytes and read them back.

**The design.**
- A second copy's frame waits up to 200 ms for a spill, so TCP's window is the credit. A cache or a repair keeps its 20 ms, and a full node does not wait.
- A node counts what it has yet to send. Past an eighth of its memory, a file that is 36 MiB ahead waits for its second, for at most 50 ms a write.
- A second that is full, silent or known to be slow holds nobody back. One that does hold a writer back counts as falling behind, so it goes on trial against a peer.

Five nodes of 256 MiB, 8 cores, and a disk that other work kept busy. "Pairs" is 1.8 GB through four writers and their calibrators. "Night" is `weir bench night --only real-size`, one run each.

| | Pairs: sent for each written | Longest write, ms | Night: sent | Longest call, ms | GB/s |
|---|---|---|---|---|---|
| Neither, and the old offers | 1.84, 1.93 | 171, 158 | 1.97 | 167 | 0.46 |
| Pacing alone | 2.11, 1.64 | 168, 135 | 2.01 | 323 | 0.46 |
| Waiting frames alone | 1.19, 1.23 | 457, 154 | 1.32 | 405 | 0.41 |
| Both | 1.41, 1.05, 1.03, 1.22 | 1,143, 100, 183, 226 | 1.25 | 611 | 0.52 |

The run of 1.41 took 12 s where the others took 3 to 5. The goals of 1.1 and 250 ms are met only in some runs, and the night's longest call got worse. Why was not found.

**What failed.** The count first took only a push's first owed range. After a missed frame that is the frame alone, so the writer ran free; the simulator showed it. The table was measured before that was mended.

**Not built.** Credit in messages, with memory set aside for it. It would let a link's other files pass a frame that waits. But thousands of idle pushes cannot each hold credit, and asking costs a follower a round trip.
The bound is soft too: many files that are each less than 36 MiB ahead are not slowed.

**Where the long writes come from.** Four later nights, on a disk that other work kept busy, had longest calls of 408 to 836 ms. One was traced. Single writes of spill took up to 374 ms there, and the log's syncs up to 199 ms.
A writer that outruns its disk has no free memory left to bridge such a pause. Eight writers alone, on three nodes of 256 MiB, made 1.6 GB/s with a longest write of 45 ms, in one run.
Holding some memory back, to deal out during a pause, would shorten the longest call. It was not built, since the writer would fall just as far behind.
