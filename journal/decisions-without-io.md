# The data plane's decisions, apart from its I/O

## The problem

Sixteen files each added methods to one `State`, and reached sockets, timers and the store through it. The simulator could run none
of that, so it had a model of 185 lines in which a copy was a checksum that appeared on another node. Every hang in
[the data plane](stalls-in-the-data-plane.md) was in code that 100,000 seeds had never run.

## Options

| Option (reasoned) | For | Against |
|---|---|---|
| Run the real crate on a simulated tokio | No change to it | The store has threads and an arena. Real bytes make a night cost seconds |
| Events in and effects out, and nothing else | As pure as the core | Each decision would need a copy of what the store has, which eviction changes behind its back |
| **Effects out, and a `Host` to look through (chosen)** | A decision asks the blob what is present, as before | The host has three calls that act: making a blob, discarding one, and naming a link |

Everything that waits is an effect: sends, timers, loads, waits for room, and the catalog's answers. The parts own their state and
know only those below them, and `file` alone joins them. The idea of one `tend` after every event stayed.

The shares of memory and the order of eviction moved too, and the real store calls them. Its threads, and which of its three lists
it takes a victim from, are still modelled.

In the simulator a byte is the number of the write that it came from, so a file of 143 MiB costs 143 ranges, and a stale or misplaced
byte is seen exactly. 2,000 nights took 27 s on 10 busy cores.

## What it found

Both were in the first 2,200 nights, and both were older than the move.

| Nights | Bug |
|---|---|
| 3 | A cut inside a spilled piece makes the keeper ask for that piece again. If the piece had a hole, that never came, so the keeper never again recorded what it had confirmed, and salvage could miss synced bytes. It had tracked missed ranges. Now a check says how many misses the home has heard |
| 1 | Just after a whole cluster started, the catalog listed no holder for a moment, and a reader was told that the file was lost. A node now waits for claims during its first timeout |

Scenarios with a limit on a writer's wait found [two more](racing-a-slow-second.md#what-the-simulator-changed). The simulator did
not find the relay that [answered too soon](stalls-in-the-data-plane.md#one-cut-link), because its readers did not ask what `open` asks. A real
fault test did, and it is a scenario now.

## Planted bugs

Of 24, the first 500 nights caught 14 and scenarios 9. Evicting a waiting read's bytes first was missed, since turns alone kept the crowded
scenario within its bound, so it got a scenario of its own. Only one night in 500 noticed a paused push that is never woken: a race rescues it.
