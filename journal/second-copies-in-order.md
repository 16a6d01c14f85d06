# A second copy waits for the log, and keeps its turn

## How it showed

A fault test fills four small nodes with four writers, crashes one, and drains the rest. Once in some hundreds of runs, the lost node had committed nothing.

**The first guess was that a writer had been starved.** In that run it had only been late. In 25 runs that printed every call's time, the cluster was full 30 to 60 ms
after the first write, with 11 or 12 files in all, and in the failed run the other three had closed 11. The test now lets that node write one file first.

Those runs showed a real fault beside it. In 6 of the 25, a writer's later file had committed and an earlier one had not, and in one, two writers' *first* files were
stuck so. A reader that takes files in order waits for the earlier one, and cannot free the later ones that took its room. If that befalls every writer, the cluster never drains.

## Two causes

A task's `close` does not wait for the second copy, so nothing kept a writer's files in order any more.

And a create may go ahead of the log. A node that took a copy before the create was logged might ask the catalog about it, and be told to drop it. So when the create
was logged, the home dropped the second that it had, *and shunned that node for the file*. A first file, which also waits for its directory, lost its place that way.

| Option | |
|---|---|
| Keep the early second, and have the log's answer void its questions | Reasoned: a change to the catalog's audits, for a few milliseconds |
| **Place no second before the create is logged (kept)** | No reader can know of the file before then either |
| Make `close` wait whenever room is short | Reasoned: a small node would be back to waiting for others |
| **Later files wait for an earlier one's second, and the writer does not (kept)** | Only while closed files take over an eighth of the node's room, or that one has been refused |

A file that a reader has offered to keep may still pass, since somebody is there to free it.

## It was also the flat-out night's loss

The early second was nearly always the series' regular reader. So the one node that was sure to read the file was shunned, the copy went elsewhere, and the reader fetched it again.
Earlier guesses had been races, and ingest running ahead of its readers. [Sending each byte once](sending-each-byte-once.md) has the figures.

## A message that misled

The same test logged "no node that can be reached holds it" for files that were safe. The repairing node had refused them itself, for want of room, and every refusal had the one error.
It now says so, and `weir status` names repairs and commits that wait for room.

## Not done: moving a whole copy

A node that fills with its *own* files stalls its writers while others have room, and `weir status` says that. It cannot deadlock, and second copies already go to the emptier nodes.
Moving a copy needs a log entry that swaps one holder for another, and a rule that keeps full nodes from trading copies. Giving the copy up and letting repair replace it needs neither,
but the file would be listed with one holder meanwhile. Neither was built.
