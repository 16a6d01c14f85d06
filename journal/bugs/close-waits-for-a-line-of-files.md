# A `close` waited for seconds behind its writer's earlier files

**How it showed.** In every encrypted flat-out night of 150 MB chunks, one call of ingest took 2.0 to 3.2 s. Plain nights had none over 0.5 s. Measuring the cost of a byte found it.

**Cause.** The cipher only made the network slower than the writers. Once closed files take an eighth of a node's room, [each file waits for the one before](../second-copies-in-order.md) to get its second copy.
A file in that line has no second yet, and [pacing](../pacing-second-copies.md) asked only seconds, so its writer ran free. A node had 1,464 MiB unsent, against a limit of 640.
When its closed files then came to more than its remaining room, a `close` had to wait for its copy, and so for the whole line.

**Fix.** A file in line holds its writer back by what is ahead of it, while the first in line is being sent. The limit is also a quarter of the writer's remaining room, so the line is short by the time that a `close` has to wait.
The two were not measured apart.

| Five nodes on 8 cores of a busy VM, 7 GB | Most unsent, MiB | Longest call, ms |
|---|---|---|
| Release 0.11.0, one run | 1,464 | 2,032 |
| With the fix, two runs without full optimisation | 606, 603 | 254, 139 |

In the simulator the longest `close` fell from 3.05 s to under 0.25 s.

**Test.** `weir-sim bytes writers_that_outrun_their_network_until_their_node_is_nearly_full_meet_no_long_close`.

**Cost.** Such a writer goes at its network's pace sooner, so a burst that nearly fills its node ends later.
