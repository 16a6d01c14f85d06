# Creates: wait for the log, or return under a lease

One directory took 2,300 creates a second from 16 writers on four nodes, against a target of 4,000.
The kernel holds a directory's lock through CREATE, so only four of the 16 were ever waiting for the
log at once.

A task's writer now [goes ahead of the log](writers-that-do-not-wait.md) where the rules allow. For the other creates:

**Kept: a create waits for the log, but outside the kernel's lock.** The lease is in commit
`8ccc029`.

## The designs

| | How | Cost |
|---|---|---|
| Wait in CREATE | The plain way. Still used for `O_EXCL` and for a lone writer | One create at a time for each node and directory |
| Wait in OPEN | When several threads create in one directory, CREATE answers `ESTALE`. The second LOOKUP shows a placeholder, and its OPEN, which holds no lock, logs the create | A second walk of the path, and one more request |
| Lease | A logged lease makes one node the only one that may add names. It checks its view and returns at once. `close`, `fsync`, and any look at the name wait for the log. Another node's create, a firing, a rename or an `rmdir` recalls the lease | Two log entries for each burst, and a recall |

The lease was built on top of the second design, which it falls back to while it has none.

## Measured

`weir bench directory --files 10000 --cores 8` and `weir bench small-files --cores 8`, on an otherwise
idle virtual machine, with all servers on one disk. Files a second: the median of three, and the range.

| | Wait in OPEN (`91ce451`) | Lease |
|---|---|---|
| One node, 16 directories | 4,690 (4,330–5,210) | 4,930 (4,610–5,160) |
| One directory, four nodes | 4,170 (3,670–4,270) | 3,960 (3,920–4,200) |
| Small files | 2,090 (1,640–2,190) | 2,210 (2,190–2,420) |
| With 1.5 ms added to each sync: one node | 2,290 (2,270–2,440) | 2,460 (2,430–2,510) |
| one directory | 2,610 (2,220–2,620) | 2,520 (2,410–2,540) |
| small files | 763 (748–804) | 776 (731–799) |
| small files, with no preloaded library | 790 (707–823) | 888 (863–929) |

The slow syncs came from a preloaded `fdatasync` that sleeps, with 3,200 files. The kernel had no `netem`,
so a longer round trip was not tried. With the logs on tmpfs one node reaches only 6,200 (one run), so
the disk is not what keeps it from 10,000.

Waiting in OPEN against waiting in CREATE was measured only on a machine with a load of 100, one
run each: 942 against 492 a second into one directory, and with 5 ms added to each sync, 503 and 350
against 264 and 271.

## Why the lease lost

- **`close` waits for the log anyway.** So a lease can only overlap the create with the writing and
  the second copy. That is a gain of 2 to 12% here, and nothing for a file of 150 MB.
- **It cannot be shared**, and the directory that needs the speed is the one that many nodes fill.
- **It adds stalls** (reasoned). A paused or cut-off lessee stops all other creates in its directory,
  and its firing, until it answers or is retired. A telescope cannot pause.
- **Bytes can reach a second node before the log knows of them** (reasoned), and an audit would then
  discard them. The loser does not close this gap, and was not put through the fault tests.

A lease on one name must be asked for, which is the round trip that it was meant to save. Granting
it from the leader's memory saves the sync, but a new leader could grant it again, and two `O_EXCL`
creates would both succeed. It was not built.

## What else was tried

A create and its commit cost about 1.5 ms of CPU over eight servers, and 50 context switches. The
profile is flat but for those: a quarter of it is waking threads and switching to them. The guess was
`/proc` reads and the core's mutex. Neither shows.

| Change | Context switches for a file | Kept |
|---|---|---|
| Before | 50 | |
| A request that must wait wakes no worker until it can go on, and busy directories need no LOOKUP | 46 | Yes |
| And the catalog's driver and links share one thread. In the pool, each message woke a second worker to take over the reactor | 40 | Yes |
| In place of that, one worker for the whole server | 32 | No: it would also have to move every byte |

These are from `perf stat` over `weir bench directory --files 8000`, on the loaded machine.

Commit `0f16214` sends appends at once only to the followers that make a quorum, and to the others
every 2 ms. On the idle machine it gave 5,200, 4,420 and 2,040 for the three rows above: up to 10%
more, but inside the ranges. It gives up the fastest three of five, so it was taken out. A later form of it
[was kept](small-files.md).

A first version used up its placeholder on the first LOOKUP. When another thread had just looked up
the same name, the kernel asked twice, and the program got `ESTALE`. The test with eight racing
writers found it.
