# Racing a second holder that is slow

## The problem

A second was replaced when its link had been silent for 0.8 s. A node that runs 40 ms in every 400 is never silent for that long, so
it kept its copies, and closes waited up to 4.6 s. Replacing on less evidence is worse: the copy starts again from nothing, and when
every node is slow nothing ever commits.

## The design

The home starts a second attempt and keeps the first. Both are asked to confirm the file as it then is, and the first to do so stays.
A wrong guess costs bytes and never progress, so the evidence can be thin.

| The second | It gets a rival after |
|---|---|
| Says that it is full | At once |
| Its link moves nothing | 2 ticks of 50 ms if a program waits in `fsync` or `close`, 5 if it has a backlog, and otherwise 16 |
| Its link moves, but the backlog grows or a writer waits | 2 ticks, for one file at a time |

The last row is the hard one, because the bottleneck may be the home's own network, and then a rival only halves the speed. So that
rival is a trial: it is called off after two ticks unless its link moves four times as much. Links are compared, and not files, or a
file that shares a busy link would always lose to one on an idle link. Each race in vain doubles the home's patience for 3 s. A
node that loses is passed over for 1 s, doubling to 16, and its offers as a reader are refused.

## What the simulator changed

Four writers at 150 MiB/s, files of 143 MiB, links of 3 GiB/s, in virtual time. The figure is the longest wait for a second copy.

| Version | The reader's network falls to 30 MiB/s, 12 seeds |
|---|---|
| A trial only after a close has waited 400 ms | 0.5 to 1.1 s |
| A trial on a backlog, judged tick by tick | 0.3 to 2.9 s |
| Also judged by who finishes, since a fast rival wins before the first tick | Half over 0.25 s, up to 0.33 |
| Only a backlog that grows; two ticks to fail; no patience with a node that was lately slow | Up to 0.26 s |

In those runs every node also missed one frame in a hundred and paused for up to 30 ms, as one that spills does. With that noise,
at least 7 of 120 seeds passed 250 ms for a second that limped, lost power or was cut off, and the worst was 0.34 s. With healthy rivals
100 seeds stay under 250 ms for each of four troubles, and the tests hold 12 of each. For a slow network one seed in 100 takes
275 ms, when several files close at once and their rivals share the home's link. Files that no writer waits for now race after those.

The floor is 100 to 150 ms to notice, and then the time to send the whole file again: 1.2 s for 150 MB at 1 Gbit/s. Sending three copies
all the time would remove that, at half again the traffic (reasoned, not built). A task's `close` does not wait for the copy, so there this
delays the commit and not the writer.

One patience served both kinds of race at first. Trials in vain, which bursts cause, would then have slowed the rescue from a dead
node, so there are two.

A writer that outruns its own network sixfold sends under a tenth more than it wrote. The first trials, which ran to their end, sent 1.10.

On real servers, with the reader's node running a tenth of the time and eight writers at 150 MB/s, a writer's longest call was 29 ms, where
it had been 4.6 s (one run). Much of that is owed to a task's `close` no longer waiting. While it still did, the longest was 0.6 s in a
development build on a busy machine.

A commit first counted as a waiting writer. On 500 hosts, with a scan gathered as second copies, 1.45 bytes were then sent for each one
written. The likely cause is that every node is busy at a scan's end, and each home raced its small files. A commit now waits 0.8 s for a
stopped second and 1.4 s for a slow one. That was tried in the simulator only.

## Whose delay is it?

A test of bytes sent failed on a crowded machine: the home's link thread had no core, nothing moved, and the home blamed its second.

- A tick now counts only if the socket is waiting for the peer. One `poll` tells: bytes lie unread, or there is room for bytes that are queued.
- **That was not enough.** With 16 such tests on two cores, 8 runs in 40 still failed, because the *peers* were starved too, and really did stall. So a home adds four times its own timers'
  longest recent lateness to every limit. The same load then failed none in 40, though two of those tests were also changed so that no rival can start in their set-up.
- A second that no program waits for is raced early only with 32 MiB unsent, where it had been 4.

## Meeting 250 ms with the noise on

The missed frames are back in the tests. Most of a bad wait is the rival's own time, which no rule shortens, so the gain had to come from noticing sooner. That is done only for files of 32 MiB or more,
which have no time to spare. A small file keeps its 90 ms, and so its few false alarms.

| The longest wait in a night, ms | Cut link | Slow network |
|---|---|---|
| Ticks of 50 ms; 100 seeds | 260 | 443 |
| Ticks of 20 ms while a program waits, and a rival after three | 242 | 297 |
| A second that wins a trial while it is far slower counts as slow; 200 seeds | | 272 |
| A rival after two, and no queue for trials (kept); 200 seeds | 199 | 201 |

Judging a trial at each short tick sent twice the bytes when the home's own network was the limit, since one frame decided it. Trials are judged in rounds of 40 ms.
A second rival for one that pauses was not built: the pauses are independent, so it would start behind and fare no better.

## Repair

While any of a node's own copies has 4 MiB unsent, each repair that it sends is held to 1 MiB a tick. On the receiving side, repair gets
the smallest TCP window whenever second copies are arriving. It never stops, since files with one copy are at risk.

In the simulator, 50 nodes at 120 MiB/s replace the 5 GiB that a lost node had written in 3.2 s, where one link would take 43. The limit was
that a writer's copies went to 16 partners, which left a lost node's 33 large files no margin. They now go to 24.
