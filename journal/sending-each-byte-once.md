# Sending each byte once, again

## The problem

The flat-out night sent 1.85 bytes for each one written, where f69eea6 sent 1.01, and was a third slower. Real scans sent 1.4 to 1.6.
**We had guessed races, and then that ingest ran ahead of its readers.** Neither was the main cause.

## Where the bytes went

Each cause was removed in turn, on a crowded machine, with one to three runs each.

| Cause | Flat out | Paced | 4 real scans |
|---|---|---|---|
| All of them | 1.85 | 1.25 | 1.4 to 1.6 |
| [The reader's node was shunned](second-copies-in-order.md) once a create was logged. Without that | 1.2 | 1.09 | 1.27 |
| Each node's first directory came as a cache. Without that | 1.1 to 1.2 | 1.06 | 1.02 |
| An imager that is busy with an earlier scan is not known as a reader. With `--will-read` | 1.02 to 1.08 | 1.00 | |

The second showed when 12 scans sent 1.12 and 4 sent 1.27: the excess was a constant, one scan for each imaging node. Where a scheduler gives each scan to a new node, every scan is a first.
A gatherer had offered to keep second copies only once it knew that they would fit. It now offers up to a size, and the home takes back a copy that outgrows it. A wrong guess costs that size once more.

The third stays. A copy could wait for its reader only by putting off its commit for seconds, with one copy meanwhile. Guessing strides, as f69eea6 did, works for no scheduler.

## Speed

A quiet machine of family 25, three alternating runs, encrypted:

| Flat-out night, GB/s | f69eea6 | Now | With `--will-read` |
|---|---|---|---|
| 8 cores, cold | 0.76 to 1.02 | 0.92 to 1.04 | 1.02 to 1.18 |
| 8 cores, warm | 0.98 to 1.12 | 0.95 to 1.09 | 1.11 to 1.14 |
| 32 cores, warm | 1.34 to 1.40 | 1.57 to 1.70 | |
| Longest writer stall on 8 cores, ms | 134 to 194 | 31 to 40 | 27 to 47 |

**The loss is gone, and twice f69eea6 is missed.** Eight cores are full at 6 to 8 CPU-seconds a GB, before and after, so only a cheaper byte would help.

Ingest does now end in a third of the night, and fills its nodes. Holding it back with `--backlog 500MB` made the night no shorter. Memory that holds the whole night did: 1.7 GB/s
against 1.2 to 1.4, in two runs each. A calibrator then spends half of its time on bytes, and nearly all the rest on opening its input and creating its output in new directories.

## Spill: not explained

`weir bench spill --times 4` wrote 5.4 GB to disk where f69eea6 wrote 4.5, one run each. All four copies of everything would be 5.6. **We guessed** that gathered files, whose handles stayed open for 2 s,
were spilled after they had been freed. Large ones are now closed at once, and the figure stayed at 5.5. The change was kept, since the flat-out night's fullest node ended with 5 to 9% less in two of three pairs of runs, and 1% more in the other.
