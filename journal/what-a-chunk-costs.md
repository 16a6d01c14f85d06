# What a chunk costs

**The goal of 3.5 ms of CPU for a chunk was missed, and the figure has hardly moved.** The profile is flat: no single cost that can be removed exactly is over 3%.
The everyday calls did have such costs, and `ls -l` and a Python poller's `stat` are now several times cheaper.

## Where the time goes

This is a release build of 0.11.0 on eight cores of a busy virtual machine. Five nodes take scans of 800 chunks of 100 KB, in calls of 16 KiB, under `weir run`.
`perf record -e cpu-clock --call-graph dwarf` gave these microseconds for one raw chunk and its calibrated copy.

| | Whole scan | Last close to firing | Its largest parts in the whole scan |
|---|---|---|---|
| FUSE threads | 2,460 | 440 | 13 writes 860, 16 lookups 490, reading requests 280, announcements 200 |
| The programs | 1,420 | 230 | Mostly the kernel's half of each request |
| Links | 1,240 | 170 | Receiving 710, sending 290, `epoll` 190 |
| The catalog | 1,230 | 350 | Five voters and five views each apply every entry. Packing and unpacking are about 270 |
| The runtime's workers | 970 | 260 | Opens and commits that go on after a wait, and files' timers 120 |
| All, with the other threads | 7,700 | 1,550 | |

Across the threads, the kernel's wake-ups and switches take about 1,400, `malloc` 740, and looks into `/proc` 450. A chunk makes 57 kernel requests:

| For | Requests |
|---|---|
| Writes and reads | 21 |
| Twice, a `mkdir` of a folder that exists, and the `stat` that follows it | 10 |
| Twice, a create: its announcement, three lookups, the open, and the kernel's question about capabilities for `O_TRUNC` | 12 |
| The follower's open, and the imager's | 6 |
| Closes | 7 |

There is no attribute query for each write, and a process that has followed one file walks the next path once. We had expected to save both.

## What was changed

The times are of builds at `opt-level = 1`, three runs in turn, at a load of 60 to 100. Trust the counts, which `tests/mount/requests.rs` fixes, and only large ratios.
Other work landed between the two builds.

| Change | Count | Time, µs |
|---|---|---|
| ACLs and SELinux labels get `EOPNOTSUPP`, which `ls` remembers for the device | `ls -l` walks each path once, and asks for no attribute | A name: 260, 488 and 562 became 101, 80 and 193 |
| What a process runs is remembered | A `close` or a `stat` of a growing file takes no other thread, and parses no map | The servers' CPU for a poller's `stat`: 406, 719 and 653 became 337, 205 and 366 |
| Python's frames are read in one trip to another thread | One trip, where each word had its own | The same for Python, with the last change: 2,433, 3,541 and 2,970 became 364, 405 and 397 |
| A removal's answer says which file has gone | One question to the catalog, not two | **No gain showed:** 5,782, 3,009 and 3,463 became 3,439, 3,969 and 4,055 |
| No thread [lingers](lingering.md) for a crowd | A chunk's `ppoll` calls fell from 18 to 0.1 | Not measured apart |

In single traces, a chunk's wake-ups fell from 115 to between 106 and 111. The servers' system calls from a scan's start to its firing fell from 405 to 339.

`rm -r` removes one name at a time, and each must be on a majority's disks before it returns. One `fdatasync` took 0.2 to 1.5 ms in those runs, so ten times a disk's speed is out of reach
without answering ahead of the log. We did not measure on a quiet disk how near it is to that limit.

### Knowing that a process still runs the same code

The first version went by the sizes in `statm`. An existing test caught it: a Python that executes another build of the same size was taken for the first. The key is now the program's device, inode and `ctime`,
with the size of its libraries' code. Both can be read without blocking, once `status` shows that the thread is not inside an `exec`.

That is exact for what the program's own file decides. It would miss two things between one call and the next: a library that is swapped for libarchive or libgfortran with exactly as many pages of code,
and the same program executed again with another `libpython` of exactly the same size.

## What lost, or was not built

| Option | Result |
|---|---|
| The catalog, the data plane and FUSE on one loop | It lost in an earlier try, whose code was not kept |
| A thread for the catalog, fed by a queue, with lookups on published snapshots | In that try it took a chunk from 10.2 to 9.4 ms and slowed a repeated listing from 45 to 55 ms. It probably also took a server with 10,000 open files past its cap. It was not built again |
| One or two threads of each kind, in place of eight | 7.8 and 8.5 ms with one, and 9.1 twice with two, against 7.9 twice |
| mimalloc | 8.9 and 7.9 ms against 8.1 and 7.9, and 170 MiB more for each server |
| A larger thread cache in glibc, and no fast bins | 8.2 and 9.2 ms |
| The thread that takes the last close begins the commit | No gain: 11.8 and 12.3 ms against 11.2 and 10.9, at `opt-level = 1`. It also makes a FUSE thread wait for the core's mutex. The code was not kept |
| The kernel keeps directories' names for 0.5 s, as an unsafe trial | The programs slept 48 times a chunk, not 59. The CPU time stayed within the noise: 11.3 and 12.2 ms |
| The library leaves out `O_TRUNC` for an announced create | Reasoned. It saves two requests, but a file that another node makes in between would not be emptied |

**Directories' names cannot be kept exactly.** A new process must see a rename that has returned on another node, and its first request would arrive below the stale name. The server cannot tell that from a process which stands in the
moved directory. `ESTALE` would settle it, but the kernel retries once, and opens need that retry. An exact design needs leases that a rename waits for.

## What stands in the way

- **The mutex is a wait, and hardly a cost.** A chunk takes it about 80 times, and about 8 of those find it held. Each then waited 2 to 3 ms, at `opt-level = 1` and a load of 120. Spinning and waking for it took under 1% of the CPU.
  It is held for whole batches of the groups' entries, which lookups never read. A queue for requests alone would not free a commit, which also looks at a view. The groups need a lock and an outbox of their own.
- **A request costs about 65 µs, and a frame about as much.** Most of that is system calls, encryption and waking an idle virtual core. The 21 reads and writes and their 13 frames are about a third of a chunk.
  Only carrying small files' bytes past the kernel, or batching them at the cost of delay, would remove that.
- The guard against io_uring reads `statm` at each read and write, which is 170 µs. Looking only at repeated offsets would let a call's wrong position go unnoticed.
- The survey of sockets lists every descriptor twice a second. That is 100 µs and 60 system calls a chunk with hundreds of tasks on a node.
