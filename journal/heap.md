# Where a server's heap goes

A night of 100 times memory spilled and passed its cap, though a file costs only 400 bytes in the catalog. A soak had also shown a
server growing from 144 to 170 MiB. All figures here are single runs on a busy 32-core host, with Linux 7.3.

## The profile

`heaptrack -p` on the first server of `weir bench retention --memory 128MiB --times 50`, which makes 40,000 names. The rows add up
the 24 largest call sites at the heap's peak, so they fall short of the whole.

| MiB | Before | After pruning and smaller views | Grows with |
|---|---|---|---|
| The catalog | 17.6 | 18.5 | Every name, freed or not |
| The mount's node ids | 17.3 | 4.0 | Before: every name touched |
| Views of directories | 6.5 | 4.5 | Directories looked at in the last 30 s |
| Caches that linger after a read | 6.4 | 6.8 | Files read in the last 60 s |
| Raft's tails | 4.4 | 4.4 | Nothing |
| The whole heap | 59.8 | 43.4 | |

The event record for `weir report` was a suspect, and does not show at all.

## What changed

- **Node ids.** The kernel sends FORGET only under memory pressure, which a large host never has. Now `FUSE_NOTIFY_PRUNE` names the
  ids that have not been looked up while 4,096 others were made. The kernel skips any that is in use, so this is no more than what
  memory pressure could always do. The price is that a file read again after that long has lost its cached pages.
  Older kernels have only entry invalidation. Reasoned, not tried: it takes the directory's lock, which a waiting call may hold.
- **Spare room.** Quiet views kept emptied maps and lists. Half of a lingering cache was its empty list of parked reads; that fix
  came after the second profile.
- **Trimming.** Read in the code, not seen in a run: the heap was trimmed only when the excess grew, and an idle server never
  measured, so a heap that had shrunk kept the arena withheld. Now it is trimmed every 2 s while there is any excess.

## The result: still a miss

`weir bench retention --memory 128MiB --pace 70MB`, both builds at once, with the scratch folder on tmpfs because other work had
saturated the disk. Both kept the pace for 40 GB. 224 MiB is allowed.

| | Spilled | Peak of each third, MiB |
|---|---|---|
| Before | 6.7 GB | 205, 229, 278 |
| After | 2.7 GB | 205, 206, 231 |
| After, with `MALLOC_ARENA_MAX=4`, run alone later | 1.5 GB | 204, 208, 231 |

What still grows is the catalog, at about 480 bytes a name. Flat memory needs freed names to be packed, or to leave it.

## The soak, and the allocator

`weir-faults soak --duration 200s` has nine rounds. The growth to 170 MiB did not come back, with either build. Memory rises for
five rounds and levels off near 136 MiB, where trimming begins: the cap of 64, and 72. A longer soak was not run.

| | Peak of the middle and last thirds, MiB |
|---|---|
| Before | 136, 132 |
| After | 134, 134 |
| With glibc's trim and mmap thresholds fixed at 2 MiB | 134, 133 |
| With those, and `MALLOC_ARENA_MAX=4` | 123, 122 |

The guess that glibc's growing thresholds were holding memory was wrong. Fewer arenas do help, but some 30 threads would share four
locks. That cost was not measured, so the setting was not adopted.

[Spilling nothing](spilling-nothing.md#the-heap) has what came of this: lower thresholds did help.

## The 170 MiB, found

A later soak of 40 minutes was flat at 136 MiB, but for ten seconds in which one server had 190. It was no leak, and not the allocator.
Pausing a follower for 7 s under 800 creates a second showed the jump each time, on the leader, and at the *resume*. The follower answers
every heartbeat of its pause at once. While the Raft library is probing a seat, it meets each such answer with the same MiB of entries again.

| Option | |
|---|---|
| Smaller appends | Divides the spike, which still grows with the pause (reasoned) |
| Ignoring repeated answers | They also confirm reads and leases (reasoned) |
| **Dropping all but one probe a tick (chosen)** | To Raft that is a lost message. The largest server peaked at 30 MiB, against 59 |
