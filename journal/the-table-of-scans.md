# The table of scans

**The problem.** In one night of independent testing, six of twelve images were incomplete, and neither the status, the report nor the metrics said so. And only the benchmark could say why a scan was late.

## Where the rows live

| Option | Why not |
|---|---|
| Join the nodes' records when asked | It asks every node for up to 64 MiB, and a dead node's part is missing |
| Have nodes send their events to a few clerks | A new protocol and 500 more connections, and a clerk's death loses the night |
| Ask the last member's node after each firing | It gives that member's input, and not the scan's last one. The node may be gone, and that is the case of interest |
| **Keep a row in the directory's shard, fed by its log** | Chosen. It is replicated and stored as the catalog is, and a command asks one node, which asks the shards |

A commit in a ruled directory carries a *passage*: when its inputs were last written, and how the time since was spent, in seven stages. The shard keeps the last one, and the latest input.
Rows are not in the directory's summary, which goes to every watcher with each change.

The result is made in another shard, so each reader's node tells the scan's shard when it begins and when it ends. That is two log entries for each reading node, or one if it is quick.
They wait 2 to 4 ms for each member of the cluster, so that 300 imagers do not write to the shard while the last of them still reads from it.
To match a scan with its image by their wildcards would cost nothing, but is a guess, and the first night that was tried named them differently.

A shard keeps its last 2,048 fired scans, which is 1 MiB of the catalog's allowance. On 500 nodes that makes 65,536. An older directory that still exists has a row with no times.

## What the times mean

- They count from the last *write* to an input, since every entry has that time already. A time of closing would add nine bytes to each file in every view. The two differ for a writer that keeps its file open.
- A firing has the time at which the last commit was asked for, so the log's own delay falls to the reader.
- They compare the clocks of different hosts. No decision depends on them.
- A task that works through many scans may have opened the next one's inputs. So only inputs whose first wildcard agrees with the scan's count, if there are any.
- *Late* is relative, since the rules have no target. A night that is slow from its start has no late scan, unless `--late` gives a limit.

**A wrong guess.** A task was first noted as the reader of 16 scans at most. A mosaic of 100 would have left 84 saying that no reader had come.

## What it costs

The main job was `weir bench night --preset rapid --seed 7 --scans 60 --limit-scans 0`: 50 hosts on one machine of 32 cores, and four scans a second. The commits before and with the table ran alternately, four times each.

| Median, and range | Before (8186276a) | With it (ed772242) |
|---|---|---|
| CPU of the whole run, s | 338.7 (333.6 to 362.3) | 338.0 (335.6 to 340.0) |
| The median scan's last plane, s | 0.209 (0.187 to 0.251) | 0.204 (0.191 to 0.262) |

No cost shows. The CPU's medians are within 0.2%, but the runs differ by more than 2%, and the delay is too noisy to show that much. The full size was not run.

| `weir progress`, five times | Seconds |
|---|---|
| 500 servers on one quiet machine, 3,000 scans | 0.095 to 0.105; with `--json` 0.08. `weir status`, which asks every node, took 0.41 to 0.53 |
| 4 servers on a crowded machine, 8,192 rows | 0.12 to 0.23 |

The 500 servers had not written 36,000 scans when their 150 s were over, so that answer was not timed.

`bench/many-scans WEIR 4 36000 remove` writes, reads and removes each scan. The largest server had:

| After scans | 9,000 | 18,000 | 27,000 | 36,000 |
|---|---|---|---|---|
| Catalog, KiB | 7,174 | 7,179 | 7,185 | 7,193 |
| Heap, KiB | 32,936 | 35,040 | 34,692 | 34,592 |

The report's page was looked at in Chromium, for a night of 6 scans and one of 3,000. Above 60 scans it draws up to 300 columns, each the slowest of its scans, and lists the 60 slowest and most troubled.

## What it does not show

- A scan says `done` while a reader that has yet to open it waits for a slot.
- A scan that is still filling is never late, since it may still be observed. `weir why` names what it waits for.
- A member that is renamed into the directory, or that commits after its node's loss, brings no passage.
- The table of a cluster that stopped without `weir down` is missing from the report until the next `weir up`. The report says so.
