# Leaders that are slow, and not silent

A shard's leader whose syncs took 100 ms stalled healthy writers for 15 s, and one behind a link of 1 Mbit/s for 72 s, with status healthy. Only silence or a late thread replaced a leader.

## A slow disk

Raft commits what any majority has stored, and raft-rs 0.7.0 counts the leader only once its own write is done. But it hands out entries to apply only up to `min(committed, persisted)`
(`raft_log.rs`: `next_entries_since`, `has_next_entries_since` and `applied_to`), and with two entries in flight, everything queued behind the one disk.

A leader now shows the library a higher `persisted` for the length of those calls. Its vote in the quorum is `matched`, which they do not touch. Two things follow:

- Its bookmark could get ahead of its log, and after a crash the disk would be taken for an old copy. So bookmarks wait for the log.
- Writes pile up in memory. Past 8 MiB it waits for its disk as before, and a disk that finishes nothing still ends its lead.

**It does not hand over for a slow disk.** The quorum is then the same whoever leads, so a move would cost an election and gain nothing, and cannot bounce.

## A slow link, a pause or starvation

| Option | |
|---|---|
| The leader compares its commit latency with its peers' | Not built. A paused leader judges nothing, and commit latency rises with load, so the busiest shard's leader always looks worst. That is how an overload would bounce |
| Shorter heartbeats and election timeouts | Not built. They cost every idle node, and a busy host would hold elections |
| Followers time echoes from the leader's standby and each other's, when a request has waited 50 ms (kept) | Nothing is sent on a quick cluster. The standby answers whatever the core has to do, so work is never taken for slowness |

A follower stops following once a majority has answered ten rounds, of 10 ms at least, before the leader has answered one. It takes a majority of such verdicts to elect another.
A load could still fill the link or the processors of whoever leads, so a successor is not tried for 30 s, which doubles with each verdict, up to half an hour.

The root group's leader was at first not tried, since no create waits for it, and a new one must account for every lease. Every attempt of `weir work` does wait for it, so [it is now](moving-slow-work.md).

## What is shown

In the simulator, with seven nodes and 24 seeds, a healthy node's longest request stays under 100 ms when the leader's syncs take up to 500 ms. It stays under 300 ms when the leader is
paused, or its link adds 150 ms each way. The second figure cannot reach 0.1 s this way: the complaint takes 50 ms and the trial 110.

Complaints first came every 50 ms for as long as a request waited, which adds load to an overload. They now come at doubling gaps.

A marked test, of [an early power cut](bugs/early-power-cut-leaves-a-shard-waiting.md), rested on one seed's night, which these messages changed. It now stages the missing logs itself.

## On real servers

64 paced writers made a scan every 2 s, with chunks of 0.4 or 1 MB and every byte checked. The servers shared 8 cores of a busy virtual machine, and the victim ran no task. The table has a healthy writer's longest call in the scan after the fault, in ms.
Scans with no fault had 35 to 130.

| Fault | Servers | 073ddcf5 | 1e4774db |
|---|---|---|---|
| A shard's leader is paused; flaps; runs 20 ms in 320 | 20 | 204; 220; 214, one run each | |
| A relay of the push tree is paused | 20 | 1,040, 1,030, 1,080 | 184, 162, 158 |
| The only shard's leader is paused | 40 | 1,269, 1,219, 1,307 | 273, 296, 280 |

With a leader's syncs at 500 ms, or its link at 1 Mbit/s, no call of one night each took over 103 ms, though the slow link delayed images by 1.6 s. So 0.1 s is missed for a pause, and 0.25 s too at 40 servers. A lost rack was not timed.

The simulator's seven nodes had hidden both long stalls:

- **Above 32 nodes, a new leader told only its voters.** The others asked at their next complaint, at doubling gaps. One that was elected after a verdict now tells every member, since they are known to be waiting.
- **A paused relay hid each scan's new directory for up to 1.4 s.** A node whose program waits for a known version now leaves a relay that has been silent for 60 ms. It does so only for directories of directories,
  and once in 30 s, so that an overload cannot send a scan's watchers to the leader.
