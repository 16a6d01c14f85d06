# The road from `baseline`

`baseline` is 897602e, the first commit that ran a night. Its demo took 0.06 s from the last close to the last image, against 1.85 s
staged.

## Then and now

`baseline` and eb52559 ran alternately, three times each, on 8 cores of an otherwise idle virtual machine, encrypted, with
`weir bench night --cores 8` and `weir bench pairs --cores 8 --systems tcp,weir --calls 4KiB,1MiB`.

| | `baseline` | eb52559 |
|---|---|---|
| Pairs at 4 KiB, GB/s | 0.20, 0.18, 0.21 | 2.9, 2.3, 2.6 |
| Pairs at 1 MiB, GB/s | 2.5, 2.5, 2.9 | 2.8, 2.4, 3.2 |
| The same, as a share of plain TCP | 17%, 19%, 18% | 18%, 16%, 21% |
| Flat-out night, GB/s | 0.56 | 1.01, 1.02, 1.05 |
| Flat-out night, CPU-s/GB | 11.6 | 6.9, 6.9, 6.8 |
| Flat-out night, longest writer stall, ms | 80 | 183, 118, 115 |
| Paced night, last close to last image, s | 0.72 | 0.66, 0.80, 0.50 |
| The same, staged | 3.1 | 2.9, 3.2, 2.9 |

Two of `baseline`'s three nights gave no figures. We did not keep their errors; that commit has a known panic when a voter joins by
snapshot.

So small calls are 13 times as fast, and a flat-out night 1.8 times. **Encrypted 1 MiB pairs and the paced night have not moved
beyond the noise, and the flat-out stall is worse.** The same pairs make about twice as much on the machines of
[the manual's figures](../docs/performance.md); here weir was the first to touch the machine's memory.

## What moved it

| Change | Where it is told |
|---|---|
| Small calls through shared memory | [small-calls.md](small-calls.md) |
| Second copies go to the nodes that will read them: about 1.05 sends a byte | [where-the-second-copy-goes.md](where-the-second-copy-goes.md) |
| Large readers skip the kernel's page cache | [node-ids.md](node-ids.md) |
| Larger TLS writes; the arena's pages are lent to plain sockets | [data-plane.md](data-plane.md) |
| Fewer thread hand-offs for a create | [creates.md](creates.md) |

## What is left

A third or more of a cold night's CPU is the first touch of the arena, which is dear on a virtual machine. Touching all of `--memory`
at the start would remove that from a short benchmark. We left it: a real night recycles its blocks within seconds, the work would
only move into `weir up`, and every idle server would hold its whole cap. This was reasoned, not built.
