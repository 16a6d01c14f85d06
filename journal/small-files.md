# What a small file costs

Small files ran at 1.3 to 1.6 times MooseFS, against a goal of 2. One node made 6,900 files a second, against 10,000, and
`ls -l` of 50,000 names took over 5 s.

**Kept: fewer wake-ups, fewer syncs and fewer requests, with every wait for the log left where it was.**

Neither of the first two goals was reached. These are medians and ranges of three runs with `--cores 8`, on a virtual machine
that ran nothing else but had about half the speed of those that gave the figures above. Other changes lie between the commits too.

| | `da61ac0` | `4fe81a6` |
|---|---|---|
| Small files a second | 1,650 (1,480–1,660) | 1,830 (1,750–1,870) |
| The same, times MooseFS | 1.36 (1.18–1.37) | 1.51 (1.49–1.69) |
| Creates a second on one node | 3,890 (3,840–4,100) | 4,040 (4,010–4,150) |
| `ls -l` of 50,000 names, s | 6.2 (6.1–6.2) | 5.2 (4.9–5.3) |

## Where it went

Counted with `perf` tracepoints over four pairs on three nodes, on 8 cores of a virtual machine.

| For one file of 4 KiB | Before | After |
|---|---|---|
| FUSE requests, the writer's and the reader's | 5 and 11 | 5 and 6.4 |
| Threads woken | 57 | 27 |
| `fdatasync`, over all nodes | 3.1 | 1.8 |
| Writes to sockets and to the kernel | 30 | 23 |
| Files of `/proc` opened by `close` | 1 | 0 |

The profile of its 2.1 ms of CPU is flat: no function of weir's has 1%. But a message and its answer between two sleeping cores
take 51 µs here, against 4 µs if one side stays awake, and each thread starts with cold caches. A sync takes 100 µs alone, and
200 µs when three logs share the disk.

## What was tried

The host was busy, and one binary's speed moved by a third from minute to minute. So the options were switches in one binary, run
in turn, and differences under a tenth are not to be trusted. The counts are steady.

| Option | Measured | Kept |
|---|---|---|
| One FUSE thread lingers, and the others stand aside | `ls -l`: 13,000 to 16,000 names a second. Small files: nothing by itself | Yes |
| That thread also finishes the requests that had to wait | Built with it | Yes |
| The catalog's thread lingers | With the two above, 57 wake-ups to 34, and 10 to 20% more files. Creates on 8 servers: nothing | Yes |
| The log's thread lingers | Nothing | No |
| A follower gets its own node id at the first LOOKUP | 16.2 requests to 11.4; 2,020 and 2,330 files a second to 2,490 and 2,780 | Yes |
| A commit waits up to 2 ms for the next create | Nothing: a writer's cycle was longer than that | No |
| Up to 4 ms, and only while creates keep following commits | 3.0 syncs to 2.4 | Yes |
| Followers outside the quorum get their appends every 20 ms | 2.4 syncs to 1.8, and on five voters 2.2 to 1.4. With the row above, about a tenth more files | Yes |
| `close` sends to the second copy from its own thread | Nothing in five rounds | No |
| One worker for the runtime | 5 to 10% more files | No: it would have to move every byte |
| `O_DIRECT` and `O_DSYNC` for the log | In a test program, 150 to 165 µs against 160 to 200 | No: too little for a second way of writing |

[Busy-polling](small-calls.md) had failed before, because the kernel still woke a sleeping thread for each request. The sleepers
have to leave the kernel's queue, and they can do so only inside a handler, since fuser owns the loop. So they wait there, and
one of them checks every 2 ms that requests are still being taken.

[Sparing followers](creates.md#what-else-was-tried) had failed too. That version sent to all of them every 2 ms, which is about
every entry. This one sends early only when an entry has waited 3 ms for its quorum. That is also what it costs when a chosen
follower's disk stalls (reasoned).

A first version let the lingering thread queue several woken requests. One that reads `/proc` can block on an `exec`, whose FLUSH
could have been next in that queue. It now holds one at a time. This was found by reading.

## What it costs

A thread lingers only after 64 waits of under 200 µs, for at most 0.5 ms, and stops when others want its core. Under such a
load a server can use two cores that would have been idle. An idle server, or one that gets 1,000 records a second, never lingers.

The commits before and after, three runs each, with three benchmarks running side by side on their own cores. Medians:

| | Before | After |
|---|---|---|
| Small files a second on 2 cores, with and without the library | 673 and 776 | 824 and 930 |
| Paced night: CPU-s/GB, and close to EOF at p99 | 21.2, 11.7 ms | 18.5, 8.8 ms |
| Close to EOF at half of capacity, p99 | 5.8 ms | 5.7 ms |
| A small record, p99 | 225 µs | 177 µs |
| Four pairs through the mount at 4 KiB and 64 KiB, GB/s | 0.16 and 1.6 | 0.16 and 1.8 |

Three idle servers used 1.1 to 1.5% of a core before, and 1.3 to 1.9% after, in three runs each. The server also keeps one more descriptor for each process that has closed a file it wrote.

## What is left

Of a writer's 1.4 ms, CREATE is 0.9 ms, FLUSH 0.25 ms, and the other requests with the gaps between them the rest. CREATE is a
sync of 0.2 ms, the wait for the one before it, and seven hops. Returning from it before the log has it would hide the rest
behind it, for up to a third more (reasoned). Without a lease, a second node's `EBUSY` would then come from `close` and not
from `open`, and a shell ignores that. [The lease](creates.md) was measured at 6%. Neither was built again.

Creates on one node are limited by CPU, about 0.9 ms for each over eight servers. They were already batched, at two or three
to an entry. A quarter of it is the empty file's second copy.

[Moving the leader](who-leads-a-shard.md) to the writer's node later saved two of a create's hops.

## Larger calls through the mount

Four pairs at 64 KiB make 0.54 to 0.69 of the bare chain on family 26, against a goal of 0.8. The chain has a mount and a thread for each
program. weir's programs share a queue, whose sleepers the kernel wakes in turn: a WRITE waits 21 µs to be taken and copied, and is handled in 10.
These are medians of 5 to 15 runs in turn, on a shared machine. None was kept.

| Option | Change in GB/s |
|---|---|
| One thread lingers for these calls too | 26% less |
| Up to three linger, and take turns | Less still, in four runs beside other work |
| Four threads, or two, and not eight | 3% less, and 15% less |
| Answer the writer before waking the link | 2.5% more, within the noise |
| Gather 256 KiB even for a waiting reader | 5% more than that, and a reader could wait 100 ms |

Reading 512 MB again through the mount made 0.5 to 0.9 of tmpfs. In one run the passes went at 8.7 GB/s past the page cache, 2.6 to fill it, 6.9, and then 12,
against 7.1 for tmpfs. Filling it at the eleventh open and not the third gave about a fifth more over the benchmark's eight passes, and nothing or less over 32.
That suits only the benchmark, and was not kept.

## Commands

`weir bench commands` times these. The figures before and after are from a script, two runs before and one after, on the busy host.

| | Where its time goes | Done |
|---|---|---|
| `up` after `down` | 1.5 s in which seats found on disk listen for a leader | A seat wakes as soon as all other voters say that they are dormant too. They would all have woken anyway. From 2.1–2.4 s to 0.8 s, and with 22,000 files from 2.4–2.5 s to 1.4 s |
| `ls` of a whole cluster | A connection and a few round trips for each directory, in turn | 16 at a time. 22,000 files: from 0.43 s to 0.24 s |
| `save_to` | Two `fsync`s for each file, four files at a time | 16 small files at a time, in the memory that four large ones take. No gain was shown: saving kept up with one `cp -r` before, too |
| `cp -r`, `rm -r` | One log entry for each file, which the program waits for | Only the shorter hops, whose gain is within the noise |
| `run`, `status`, `why`, `wait` | About 10 ms each, with 1,000 files or 20,000 | Nothing |

## Since then

Sparing followers was taken out again: see [old disks](old-disks.md#every-follower-at-once).
