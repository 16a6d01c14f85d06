# Where a burst waits

## The question

[On 500 machines](full-size-0.12.0.md) that are mostly idle, a close takes 0.14 to 0.23 s to reach its reader, and a `mkdir` with a create 0.3 s. A round trip takes 3 ms. Which hops take that time, and is each a queue, a timer or a lost packet?

One machine cannot say. There the leader has many cores, a packet costs it almost nothing, and no host takes its processor away. The simulator's costs are guesses, and give a quarter of those times.
The queue that is suspected lies at one shard's leader, and grows with the chunks. So the smallest cluster is half of the full one, with twice the tasks on each machine and small chunks.

## The answer

**A scan's commits queue for one thread: that of their shard's leader, which spends 40 to 100 µs on each.** For 1,664 chunks that is 0.1 to 0.2 s at the raw files' leader, and as much again at the calibrated files'. No timer, lost packet, disk or lock comes near that.
The changes below took about a fifth off. **The goal of 0.15 s is missed,** since what is left of that cost is spread thin, and one directory has one leader.

## The trace

104 machines with one core ingested 16 chunks each, and 156 with two calibrated them and ran a rank. The night was `weir bench night --preset full --hosts 260 --tasks 16 --chunk 128KB --parts 4 --scan-seconds 3`.
A throwaway build of 84f244c1, without LTO, noted each message, poll and write to the log in memory. That costs a leader a few percent. Clocks agreed within 8 ms, and mostly within 2.

| A raw chunk's hop, in the slowest of five scans, ms | Median | 90% | Slowest |
|---|---|---|---|
| From `close` until its commit begins, with 16 tasks on one core | 7 | 12 | 43 |
| The second copy's confirmation | 4 | 8 | 55 |
| Until the node's catalog thread sends the request | 11 | 18 | 33 |
| To the gateway; waiting there | 4; 6 | 12; 9 | 27; 17 |
| **Until the leader reads it** | **23** | **44** | **51** |
| **Until the leader has answered** | **89** | **122** | **123** |
| Its notice, by way of the reader's gateway | 10 | 17 | 137 |
| The reader's `read` returns | 0.4 | 2 | 40 |
| Then, for the calibrated chunk: its `close`; the question about disks; its seal | 2; 4; 0.1 | 5; 12; 3 | 47; 146; 208 |
| To its gateway; waiting there; until the leader reads it | 1; 3; 8 | 5; 9; 39 | 24; 13; 71 |
| **Until that leader has answered** | **138** | **187** | **188** |

The listing came 0.51 s after the scan's end. Plain TCP's barrier took 0.04. During a burst a leader's thread runs for two thirds of the time, and waits for a core for most of the rest. One poll took 76 ms.
It waits for the core's mutex for under 1 ms in most spans of 20 ms, and for 4 at most. A write to the log takes 1 to 4 ms, and seldom 10.

`mkdir` and create took 0.33 s. They are eight requests in a row, of 10 to 60 ms each: the turn, two changes by its winner, a push, two syncs, the name's notice and the create. When the parent directory shares a shard with the last scan's commits, its change waits 0.1 s more behind those.

`perf` on one leader, after the first changes, found no large part. Of the catalog thread's busy time, serde took about a fifth, `malloc` 11%, `memmove` 8%, the kernel 18%, and looking up packed names 7%. The same commit cost 20 µs on one machine and 100 on another.

## What was changed

| Change | Its own gain |
|---|---|
| A generation's last fields are not encoded while they have their defaults. A growing one has at most 7 of 30 | Not measured apart on machines. In one simulated night of four scans, their median end-of-files fell from 136 to 112 ms on average, which is near the noise |
| The raw files' leader watches only the committed outputs, and that view waits out a burst. It used to take the whole view, which both leaders then applied and one searched every 10 ms | That had been about a quarter of the calibrated files' leader's time, and a third of the other's, in a simulated profile |
| A listener is sent only the names that it adds | Its answers no longer grow with the square of its names. A test counts the bytes |
| Names that are wanted within a round trip share a request | A leader had met 1,000 and more of those in a burst. A test counts them. It did not run on machines |
| A task's first look sends for its name along with its sync | One round trip less for each first create, by reading the code |
| The links send what one poll has queued before the next poll begins | Answers had waited 20 ms in their queues. Not measured apart |
| The catalog's, log's and standby's threads ask for a `nice` of -10 | See below. The wait before a request is sent fell from 11 ms to 0.1 |
| A wildcard in `--will-read` is matched against the members' names, which a rank is sent anyway | It takes no whole view, up to 32 matches |

These nights ran on a second cluster of the same shape, with seven scans each. A cell is the median scan's figure, in ms. Single scans of one night differ by a factor of two or three, and the new build also has other work that landed meanwhile.

| | Close to end-of-file | Scan's end to the median listing | Last close to the last listing | `mkdir` and create |
|---|---|---|---|---|
| 84f244c1 | 111 | 404 | 541 | 282 |
| The same with `nice` | 122 | 409 | 448 | 315 |
| New, with slices of 128 commands | 126 | 431 | 524 | 322 |
| The same with a short time slice, which needs no right | 125 | 394 | 455 | 312 |
| The same with `nice` instead | 96 | 375 | 244 | 231 |
| And with slices of 384 | 95 | 446 | 420 | 260 |
| And with slices of 128, and gateways that gather for 3 ms | 94 | 401 | 368 | 289 |
| **New with `nice` and no slices, as it is now** | **95** | **347** | **374** | **233** |

So only the changes and `nice` together showed a gain, and each setting had one night. The standby's thread had no `nice` in these.

## What lost, or was not built

**Slices lost** (17bc6f4e). A leader proposed entries of 128 commands, commits ahead of creates, and a poll applied one entry. The first readers had their end-of-file after 60 ms and not 140, and we expected the two leaders to work side by side.
They did, but the firing came no sooner. Each slice sends a notice to most listeners, so there were twice as many, and the next scan's lookups began early, in the middle of the calibrated files' commits.

| Not built | Why |
|---|---|
| A thread and a lock for each group, and lookups on snapshots | A burst is the work of one group, and these leaders have no idle core. The mutex's waits are a few ms of 400. It would help a leader's own programs |
| The second copy's holder proposes the commit | It would save half a round trip and a turn on the writer's core, about 2 to 4 ms for each commit |
| Fewer kernel requests for a chunk | [Its profile](what-a-chunk-costs.md) is unchanged. Those are about 10 ms of the 400 here |

## Files under `any_version`

A test that writes 20,000 such files took 14 ms for each. The cause was no timer. Each create waited for four writes to the log and one quorum read in a row: the create, a tick, its date, a sync, and the outputs that it outdates.
A name's date need only lie above all earlier ticks and no higher than any later one, so it is now a quorum read of the root group's clock, beside the sync.
Sending the date and the outdated outputs side by side gained nothing: they missed each other's entry, and the test still took 14 ms a file on a far busier machine. They are now one change. That leaves two writes and one read in a row. The test then took under 240 s, where it had taken 290, in one run on a busy machine. The rest is those two writes, and three more for each commit.

## What stands in the way

1. **One directory has one leader.** At 40 to 100 µs, 1,600 commits cannot pass two leaders in 0.15 s. Either a directory's names are spread over several logs, with one that counts, or a commit needs a record far smaller than a whole entry, which is now encoded about four times and decoded two or three.
2. Leaders lie on any machine. One with a single core and 16 busy tasks took two or three times as long as the best.
3. The firing waits for the slowest of 1,664 chains. In one scan the last commit came 0.15 s after 99% of them, because its question about disks had waited for a slow machine.
4. Each rank asks the catalog about each of its inputs before it frees them, which is 1,664 quorum reads a scan. That delays the freeing, and not the plane.

Both clusters together took 114 core-hours.

## The simulator

`weir-measure burst` plays this night. With `--core-percent` it charges each node the processor time that its core really takes, with encoding and decoding, so such a run is not repeatable.
We ran it with `--message-us 60 --core-percent 150`, on a machine so busy that its cores were about as slow as the cluster's. Those two costs were chosen to fit the 260 machines. The builds ran side by side, with one seed. A cell has the range of the scans' medians, in ms.

| | Close to end-of-file | Last close to the listing | `mkdir` and create |
|---|---|---|---|
| 260 machines, before | 95 to 187 | 0.28 to 0.55 s from the scan's end | 183 to 483 |
| 260 simulated, before; after | 120 to 146; 78 to 127 | 221 to 344; 162 to 275 | 187 to 456; 176 to 362 |
| [500 machines](full-size-0.12.0.md), before | 140 to 230 | 360 to 570 | 300 to 370 |
| 500 simulated, before; after | 86 to 116; 84 to 95 | 254 to 265; 194 to 240 | 225 to 325; 163 to 281 |
| 2,000 simulated, 6,400 chunks, two scans: before; after | 579 to 675; 319 to 1,210 | 3,260 and 10,990; 980 and 1,210 | 744 to 1,050; 733 to 1,080 |

So at 500 it is too quick by a factor of 1.2 to 2. It has no slow machines, and no programs that compete for the cores. At 2,000 nodes the goal of 0.25 s is missed by at least a factor of four, and a few creates and planes took 2 to 3 s, for a cause that was not traced.
