# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses.

## The protocol

| Decision | The design that lost, and its commit |
|---|---|
| [Raft library, and who may vote after a restart](consensus-and-seats.md) |  |
| [How the catalog names directories](directories-and-shards.md) |  |
| [Shards or one group; a push tree or cached pulls](shards-and-views.md) | Cached pulls: 86c930e. One group: `--shards 1` |
| [Packing the catalog, and where it stops](packed-catalog.md) | Plain maps: da61ac0 |
| [The Raft log: sync before acknowledging, or write behind](raft-log.md) | Write behind: e23daaf |
| [Creates: wait for the log, or return under a lease](creates.md) | Creates under a lease: 8ccc029 |
| [What a small file costs](small-files.md) |  |
| [Who leads a shard](who-leads-a-shard.md) |  |
| [A group whose majority is gone for good](lost-majorities.md) |  |
| [Connections between nodes](links.md) |  |

## Bytes

| Decision | The design that lost, and its commit |
|---|---|
| [The arena, and checksums that do not depend on how a file was written](arena-and-checksums.md) |  |
| [How bytes move between nodes](data-plane.md) |  |
| [Where the second copy goes](where-the-second-copy-goes.md) | Chosen at create: 845d3d3 |
| [Sharing a full network among steps](sharing-a-full-network.md) |  |
| [Where a night's time goes](the-end-of-a-night.md) |  |
| [Full memory: what is spilled, who stalls, and what the cap covers](full-memory.md) | Slowing writers early: 1eb1057 |
| [Spilling nothing while readers keep up, and what a disk allows](spilling-nothing.md) | Precedence for the first step: 0cd72da |
| [Readers that fall behind: how spill shares the disk with the log](readers-that-fall-behind.md) | A queue with two depths: e7ab439 |
| [Where a server's heap goes](heap.md) |  |
| [The cost of a byte: copies, wake-ups and encryption](the-cost-of-a-byte.md) | Encrypted records of weir's own: bfb9304 |
| [Small calls: busy-polling or a preloaded library](small-calls.md) | Busy-polling: 9e099a3 |

## The mount

| Decision | The design that lost, and its commit |
|---|---|
| [Which node id a caller gets](node-ids.md) |  |
| [A deep path without a round trip for each name](paths.md) |  |
| [Knowing what a caller is doing](callers-and-signals.md) |  |
| [What size to tell a reader of a growing file](sizes-of-growing-files.md) |  |
| [Crashes that look like a clean close](crashes-that-close.md) |  |
| [What is left of a failed task](remnants.md) |  |
| [What a lock protects](locks.md) |  |
| [io_uring and the kernel's offset](io-uring.md) | Answering POLL: e49c5cb |

## Rules and commands

| Decision | The design that lost, and its commit |
|---|---|
| [Matching paths to rules](pattern-matching.md) |  |
| [Translating CAPIO-CL](capio-translation.md) |  |
| [Commands and launching](commands-and-launching.md) |  |
| [Launching over ssh and in Slurm](launching-on-many-hosts.md) |  |
| [The night's report](the-night-report.md) |  |

## Evidence

| Decision | The design that lost, and its commit |
|---|---|
| [The simulator, and what it found](simulator.md) |  |
| [Checking the promises from outside](checking-the-promises.md) |  |
| [What broke on 500 machines](five-hundred-machines.md) |  |
| [Benchmarks that do not flatter weir](benchmark-design.md) |  |
| [The road from `baseline`](from-the-baseline.md) |  |
| [Reading the finished code against its promises](review.md) |  |
| [Reading it against the sources of what it relies on](reading-the-sources.md) |  |
