# Moving slow work

On 500 machines, a calibration node that fell silent cost its scan 12 s, 8 of them until it was retired. On one host, a node that lingered 20 s over each task stalled all writers for 14 to 16 s, and one behind 20 Mbit/s made images 42 to 55 s late. Status said healthy.

The root's leader now ends such an attempt with a fence, and queues its match again (core `root/queues/moving.rs`). Only its verdicts are logged.

## Silence

Heartbeats come each second. A worker's node that has missed one is asked for an echo by its standby, which answers whatever its catalog is doing, and is silent after six of the leader's own ticks. So a healthy cluster sends nothing more, and a leader that is held up accuses nobody.
Quicker heartbeats were not built: they would cost every idle node, and the root 5,000 packets a second.

A silent node also loses its unstarted claims and its scouting. Without that, the next scan would not be seen at all.

## Far behind

| Measure | |
|---|---|
| Time since the start | Not built. A streaming attempt runs as long as its scan, however quick it is |
| Time since half of its scan had ended | Not built. It takes a late input, or a large one, for a slow node |
| Lag, sampled by the attempt's own node, against the work of its peers (kept) | Only that node knows what the attempt waits for. It reports nothing below half a second, so the root counts a success with no report as quick |

The limit is three times the peers' *work*, not their lag. A repeat starts from nothing, so a follower that is 5 s behind after a scan of 144 s must not be moved if the repeat takes 100 s. For the same reason the time to fetch the match again is allowed for.

Moving cannot feed an overload: it needs a free slot on a node that is not slow, and stops while over a quarter of the nodes are behind. A long match is moved once, and loses the limit's time. `moving/tests.rs` shows both.

**Racing a second attempt was not built.** Both would write the same names, and a name has one growing generation. A safe race needs outputs that are private until one wins, which readers that stream cannot follow. It would gain only where the first attempt was about to end.

## A slow node carries nothing

The verdict is in the roster, so each node reads it where it chooses a leader's heir, a gateway, a relay's parent or a second copy. Children that a relay already has stay until they ask again.

A leader's trial was not made a verdict too. One stall of 0.1 s would then move second copies and groups for 30 s, and each of those duties already has a test of its own.
The root's leader is now [tried](slow-leaders.md) like a shard's, with twice the rounds. Long polls do not count as being kept waiting.
That holds only up to 32 nodes. In the simulator's storms of tasks on 50, the leader's own work held up its echoes, and it was replaced one to three times. A larger cluster needs the leader to say that it is busy, which was not built.

## Figures

Each is one night on twelve servers, with sixteen chunks of 8 MB every 2 s and every byte checked. The host's cores were all busy with other work, and the build was for debugging, so these are upper bounds. Release 0.11.0 ran on another day.

| Fault | Latest image on release 0.11.0, s | Now, s | A healthy writer's longest call now, s |
|---|---|---|---|
| A calibration node lingers 20 s over each task | 20 | 1.4 | 0.18 |
| A calibration node is paused | 9.3 | 1.7 | 0.20 |
| A calibration node is behind 20 Mbit/s | 42 to 55 | 4.5 | 0.23 |
| An imager is behind 20 Mbit/s | | 7.7 | 0.20 |
| The root's leader is behind 1 Mbit/s | 22 | 2.8 | 0.15 |

The two slow workers miss the goal of 3 s. The imager is allowed 2.6 s to fetch its 128 MB again before its lag counts at all.

At first the straggler's second scan was 15 s late. Its moved attempts ran on and kept reporting, and each report was taken for a peer that had ended after so long.

## A link that crawls

Lag shows a slow link only after seconds, and the imager's 7.7 s had a second cause: a step needed five peers, which for imagers is five scans.
So an attempt that has waited 0.6 s for its link, with its match whole, also reports how long that link would take for all that its node's attempts wait for. That is a measurement, so one peer will do. Twice the usual limit moves every attempt on the node.
A link that carries next to nothing does not count, since its other end may be paused.

The nights are as above, on seven busy cores. Each figure is the latest image of one night, in seconds.

| | A calibrator behind 20 Mbit/s | An imager |
|---|---|---|
| Before | 4.9 | 8.8 |
| Waits for bytes and second copies count | 3.8, 3.4 | 27.9, 13.4, 6.3 |
| So do waits for the catalog, and no match is parked on a slow node | 3.2, 2.4 | 3.5, 2.8, 3.4 |

An imager's first wait is in its `open`, which counts as one for the catalog, so the first try did not see it. The 27.9 s were the night's last scan, and were not traced. The last two changes were not timed apart.
Three nights of five still miss the goal of 3 s. The news that the match is whole, and the report, both cross the full link. How long they take was not measured.

## A follower that trails

At full size, [a busy chunk on a slow machine](full-size-parts.md#why-the-last-were-last) held its scan for 9 s. It was never moved, and rightly: by the close, a repeat would have had the whole chunk to do again. Only an early move gains.

So an attempt's node also follows two backlogs while its match grows: what has been written against what the attempt has read, and what it has written against what has left for its second copy (weirfs `server/trailing.rs`).
The first showed on two of the machines that held a scan, and the second on two others.

| It is moved when | Why |
|---|---|
| The oldest byte in the two has waited 1 s and a 32nd of the attempt's time, and 8 MiB wait | A hiccup costs more to repeat the later it comes. At 45 of 60 MB/s it is found after 5 s, at 50 after 8, and at 58 never |
| That backlog is above the least that it has had, and has grown more than once | A late starter that gains, and a reader of one burst, are not slow |
| No more than half of the usual time has gone for which a match grows, or 15 s before one has been seen | A repeat at twice the stream's rate then still catches up by the close |
| Over five attempts run, at most a quarter of the nodes trail, and a well node has a free slot | As above |
| No namesake of its match has been moved off another node in the last ten minutes | Then the source's link is the likelier cause, and a repeat makes that send everything again. Without this, one of four nights with a slow source had 11 moves, and images 11 to 24 s late in place of 1 s. That night has not been run with it: only a unit test has |

Nine servers ran two scans of 12 s, with six chunks of 72 MB. One calibrator's link was held to 28 Mbit/s, which is 58% of what its chunk needs. Each figure is a scan's last close to its image, on a busy host.

| The slow way | Before, s | Now, s | The repeat began after, s |
|---|---|---|---|
| Out | 3.4, 3.3 | 0.2, 0.2 | 2.7, 3.2 |
| Both | 1.1, 1.8 | 0.5, 0.2 | 4.1, 3.8 |

The chunks were small enough to repeat after the close, which is what the old build did. Slow cores were not tried. The slow node got a chunk of the second scan too, since the others' slots were still held by the first.

## What is left

- A follower that falls behind in the second half of its scan is not moved until the close, and a large one not even then.
- A follower that its source starves is still moved once in ten minutes, and in every scan if each has new names.
- An output that trails because its second is slow, and not so slow as to be raced, counts against its writer's node.
- A node that stays slow is tried again when its time is up, which costs that scan the limit once more.
- A node that is slow by less than the limit is never found, so short scans gain nothing.
- An attempt whose success is logged when its node falls silent still waits for the retirement.
