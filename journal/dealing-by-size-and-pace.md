# Dealing by size and pace

## The problem

[At full size](full-size-parts.md), a busy band on a slow machine held a scan for up to 12 s. Three things were left unexplained, and a second look at that run's samples explains them.

| What was seen | What the samples show |
|---|---|
| Busy bands on slow machines | The four machines that were furthest behind had ranked 5th, 6th, 10th and 17th of 300 for stolen time in the 30 s **before** their scans. So they could have been avoided. Two of them had two or three busy chunks at once |
| Machine 487 sent 960 MB again | It was quick, and sent 130 to 290 MB/s. Machine 339, which lost 78% of its time, was receiving 55 MB/s more than it calibrated, and took nothing like that at the close. So 487's second copy most likely lay there, and was [raced](racing-a-slow-second.md), as it should be. The fault was in choosing 339 |
| 1.7 s until the parts started | One part started after 1.0 s, so the split had been made. The other 299 waited for their slots. The root's leader, a machine with one core, logged at that time that it was held up and was handing over |

## How slow is a machine?

A pace was the share of all ticks that were not stolen. But an idle processor has nothing stolen, so a machine that was busy for 21% and robbed of 53% counted as half as quick, and was a quarter.
This fits the time that 1,795 parts took for each byte to the pace in the 8 s before, as a power. The right power is 1.

| Ticks that count as wanted, beside busy and stolen ones | Scans of 144 s | Of 40 s |
|---|---|---|
| All idle ones, as before | 2.10 | 1.63 |
| None | 0.67 | 0.74 |
| A twentieth | 0.76 | 0.81 |
| A fifth (kept) | 1.00 | 0.97 |

Each explains only a third of the variance, and a part's own speed in the last scan an eighth. So a pace avoids the worst machines, and cannot balance finely. A machine that is slow for any other cause than its host keeps the full pace, and is left to [moving](moving-slow-work.md).

## Dealing

The scout remembers each name's size in earlier directories. A growing match whose namesake was three times the mean or more is *heavy*, and each worker logs its pace when that has changed by a tenth.

A model replayed that run's 300 paces, dealt by those of the 20 s before each scan, and judged by those during it. A scan's chunks come while the last scan's still hold their slots, as they do on machines.

| The worst machine's load, in MB/s at the full pace: the median of 20 scans; the worst | 8 slots | 16 slots |
|---|---|---|
| By count, as before | 111; 171 | 115; 152 |
| Heavy matches by all the bytes that a worker has, and its pace | 94; 122 | 74; 103 |
| Heavy ones by the other heavy ones and the pace, and the others by count (kept) | 88; 121 | 72; 103 |
| The same, and the others by pace too | 94; 112 | 75; 108 |
| The same, counting the last scan's matches | 93; 137 | 91; 117 |
| By pace, with a slot kept for a heavy match | 94; 141 | 75; 108 |

**We had guessed that every match should follow the pace.** That fills the quick machines' slots, and a heavy match that comes late then finds room only on a slow one. For the same reason a worker that follows streams needs slots for two scans.

Nothing is known of a night's first scan, or of a step whose names never repeat. So that a slow machine is less likely to draw a busy band there, one below three quarters of the full pace gets fewer matches in proportion.

**Two faults showed only in a real night.** The other matches were first dealt by all that a worker held, so one with many in a scan got few in the next, and then nine. They now go by the same scan's alone. And a busy chunk is the last to commit, so the second scan often began before its size was known. A name whose first file still grows now counts as heavy.

## Second copies

A writer sends the second copy of a part's member to a node on which a part will run. It now leaves out those below three quarters of the middle pace. A slow machine then holds only what it wrote, and each of those members has a quick holder to go to.

**That first made parts slower.** No part may be empty, and in a model of a full scan five slow nodes gave all their members away and then had to fetch 62 MB each. A slow node now takes its smallest member first.

## A part's slot

A part that is the only one of its step to want a slot on its node now begins at once, and tells the queue meanwhile. If the queue has given the slot to another, that one gives it back.
At first the other only waited, and the two then waited for each other as soon as the first asked the queue again. A queue with 16 parts waiting for each slot refuses a slot's return. There, after 30 s, one part too many may run.

Granting slots before the firing was not built: the queue would have to take them back whenever a later directory fired first.

A worker also told the queue each time that its set of waiting attempts changed, which followers of a slow stream do with every piece. That matters only when all its slots wait, and it now says nothing until then.

## What each change gains

These nights are `weir bench night --hosts 15 --tasks 6 --chunk 16MB --pieces 24 --scan-seconds 6 --busy-one-in 18 --slow-mbit 130 --workers --parts --scans 7 --seed 5`. The three slow hosts' servers were shown a `/proc/stat` in which 60% was stolen, except where it says "no pace".
All but the first were debug builds, and the machine was overloaded, so a single night says little.

| Last close to last plane, s | The first scan | The other six: median; worst |
|---|---|---|
| 7a91932b | 9.9 | 3.8; 12.1 |
| Sizes and paces, as first built | 5.7 | 1.0; 1.5 |
| The same with no pace | 0.7 | 3.5; 10.7 |
| Also fewer matches for slow machines, and [moves in mid-scan](moving-slow-work.md#a-follower-that-trails) | 0.5 | 1.3; 9.4 |
| The same with no pace | 3.3 | 0.7; 5.3 |
| The same with paces and no sizes | 0.7 | 0.6; 0.8 |
| With the two faults above mended: one night | 1.6 | 0.6; 1.1 |
| Another | 11.4 | 18.4; 24.5 |

So the pace gains, and **sizes showed no gain of their own here:** the best night had none. Only the model speaks for them. A part's early start and the second copies' choice were not timed alone.
In the last night, a busy chunk was moved in its first scan, and its source then had to send it twice. That starved the next scan's follower, which was moved in turn, 11 times in all. A band is now not moved for that again within ten minutes.

[At full size](full-size-workers.md), no busy band on a slow worker held a firing, but other tails took its place.
