# Feeding a cache from the second copy

## The problem

[At full size](full-size-0.12.0.md), one busy chunk on one slow machine held a scan's listing for 9.8 s. Its rank was too near to keep the second copy, so each byte left that machine twice, and the commit waited behind both.

`weir bench night --slow-mbit` now caps what every third calibrating host sends. With `--hosts 15 --tasks 3 --chunk 12MB --scan-seconds 6 --busy-one-in 6 --slow-mbit 110 --seed 5`, scan 2 has such a chunk.

## Options

| Option | |
|---|---|
| Send the copy first, and the cache with what is left | Not built. The commit comes in time, but the rank then fetches the rest, which is as late |
| Always send a gatherer to the second | Not built. Small files would pay a connection and a hop, and the second would have to track rewrites |
| The home hands its wants to the second once it is 1 MiB behind with both (kept) | Nothing that has come is dropped. With several gatherers, half are handed on |

The home stays the gatherer's upstream, and does this only for a file that has never been rewritten or cut. Any prefix that the second has is then the home's own, so the home's word that its early bytes are final covers them too.
If the second refuses, falls silent or is replaced, the gatherer asks the home again. At the commit it goes over to both holders, as before.

| That night, from the last close, s | Scan 0 | Scan 1 | Scan 2: listing; last plane | Bytes sent for each written |
|---|---|---|---|---|
| 84f244c1 | 0.58 | 0.67 | 1.88; 2.28 | 1.26 |
| With the feed | 0.56 | 0.77 | 0.54; 0.59 | 1.25 |

That is one night each, on an overloaded machine, and the second was a debug build. In the simulator, a home that can send 100 MiB/s writes 400 MiB at 80. The gatherer has all 13 ms after the last write, and 3.2 s after it without the feed.

A follower of a streamed file is not handed on. A chunk that its machine cannot send even once still holds its scan, and [at full size](full-size-parts.md) that kept the tail as long as it was.

## The warnings at each start

Each start of 500 servers left 400 to 570 warnings that a node could be reached only through another. A start of 260 showed the same: 72 of 112 named the first node, the other 40 were its own, and all but one came within two seconds.
Every node calls the first at once, and it has one core. A connection then takes over a second to make, while a neighbour that has one answers for it. The bypass is right, and ends by itself. It is now reported only once it has lasted 7 s, which is the longest that a call may take.

The end-of-files that came 2 s late in one scan, beside such warnings for machine 66, were not explained. **We guessed** that this network's delay on paths that are idle for half a minute was the cause, and tried more frequent probes of idle connections. That was dropped unmeasured, since scans of 144 s leave the paths idle for longer and had no such delay.
