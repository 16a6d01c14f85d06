# A storm of tasks

On 500 servers, 4,000 tasks ended and 4,000 started at once. The root group left most nodes unanswered for 20 s, changed its leader three times, and 2,700 warnings took healthy links for cut ones.

`weir-measure storm` repeats that on 500 simulated nodes. At [a real night's costs](scans-on-500-nodes.md), `--message-us 80 --byte-ns 100 --handshake-us 1200` with the
bytes made dearer to stand for applying a request, nothing broke. Four times those costs gave an election and the false detours. The leader keeps up with about 2,000 tasks a second, and `--flood 6000` offers three times that for 10 s.

Each row adds to the last. The figures are virtual time, from one seed.

| | 4,000 end and 4,000 start | At twice the costs | At four times | The flood, from its end to the last answer |
|---|---|---|---|---|
| Before | 1.28 s | 3.90 s; 4 detours | 9.10 s; 1 election, 1,776 detours | 41.8 s; 5 elections, 39,547 detours |
| A cut link needs two proofs, and a hint does not send a search back to a slow leader | 1.26 s | 3.66 s | 8.48 s; 1 election | 40.5 s; 5 elections, 226 detours |
| A node has 32 changes at the root group at most | 1.26 s | 3.66 s | 8.48 s; 1 election | 42.6 s |
| Level 11: batches, and only lost requests are sent again | **0.92 s** | 2.06 s | 5.90 s; 1 election | **10.8 s** |

- A busy node answers a direct ping and one that came round in turn. A node behind a cut link answers two of the second kind in a row, and asking again at once costs one round trip.
- The limit of 32 ends the flood's elections, since the rest of the queue waits where no heartbeat does. By itself it gains no time: the leader's traffic rose from 227 to 289 MB.
- At level 11 a node sends the numbers of its overdue requests, and the leader names those that it lacks. With the batches, the flood's traffic fell to 112 MB, or 1.9 KB a task, as without an overload. The two were not measured apart.

## Changed from reading, and not timed

- Every start and end went through all running tasks, and every request of any kind counted all workers' loads again. Both now have indexes, which are rebuilt from a snapshot. The simulator charges nothing for that work.
- Whoever waits for a task's end asked every 50 ms to 1 s. The leader now keeps the question until the end, or for a second. Waits for a maker's peers, and for a retry, still poll.

## What is left

- Starts and ends stay in the root group. Sharding them would split fencing and the steps' counts between logs, and the first column meets the goal of 2 s without that.
- A wrong guess was that every task sent all nodes a roster. Only a change of a step's state does, and the storms' tests now check that.
- At four times the costs there is still an election: eight tasks a node are under the limit of 32, and the simulated leader takes all messages in one queue.
- None of this has been run on 500 real servers again, and the rate of `weir work` has not been measured again.
