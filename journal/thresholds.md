# The thresholds that were settled on

The timers, shares and counts that the other pages of this journal arrived at, in one place. None is a promise to users, and the
constants in the code have the last word.

## Where the second copy goes

It goes to another rack. Among those nodes, the home passes over any that is silent, nearly full or slow, unless all are.
Each byte should cross the network once, so it then takes the first of these:

1. A node that follows the file.
2. The node that was first to read this writer's last two files.
3. The emptiest and least busy of the nodes that have lately read from it. If the file is read on its home, of those that have not.

A second holder in trouble is not waited for. The home starts a copy on another node too, and keeps whichever confirms first.

| The second holder | Gets a rival after |
|---|---|
| Is full | No time |
| Has stopped: paused, limping, dead or cut off | About 0.15 s if a writer waits, and 0.8 s if only the commit does |
| Is falling behind | 0.1 s, for one file. Its other files follow if the rival is four times as fast |

A node that loses gets no new copies for 1 to 16 s. Races that gain nothing make the home more patient, up to 32 times. Repair
slows to 20 MB/s a file while the node's own copies are behind.

## Reading from another node

A node with no copy fetches into a cache from either holder, or from an earlier reader's node if many ask. It turns to the other
holder after 0.25 s without bytes. If it can reach neither, it has another member relay. Reads take turns to fetch, a sixth
of memory's worth at a time, so that they cannot evict each other's bytes.

## Connections

Every connection is TLS 1.3, in which both ends prove that they hold the cluster's secret. With `--no-encryption`, those for files' bytes
leave it after the greeting. Either way each frame carries its checksum.

When a node's network is full, later steps' bytes come in first. While it receives copies that nobody reads yet, and copies from a later
step too, the node holds the TCP windows of the first kind to about what its network carries in two round trips, and the others to four
times that. So a step that outruns both the network and its readers waits longer in `close`, and less is left to do when it ends.

## The catalog

| Group | Holds | Voters |
|---|---|---|
| Root | Members, the rules, tasks and steps, and who holds each group's seats | Five, or every node of a smaller cluster |
| Each shard | Some directories, and the names, generations and holders in them | The same number, apart by rack. Three where racks allow no more |

A cluster has one shard for each 16 nodes, 4 at least and 64 at most. Directories at the top, and those that a rule writes
into, are placed by a hash of their path. Any other directory stays in its parent's shard. A file costs two log entries,
however large it is. Entries are kept in packed blocks, which views and snapshots share. Requests are retried
until answered, and take effect once.

A busy leader sends each entry at once only to the followers that make a quorum, and to the others every 20 ms, or when an entry
has waited 3 ms.

A directory's rename is one entry in its parent's shard, which leaves a mark there. The renamer gives each directory below its new path
and removes the mark. If the mark outlasts 0.1 s, the shard's leader does the same.

A rename between shards is a *transfer* of three entries: the source freezes the name, the target takes it, and the source drops it. The source's leader
finishes one that is left half done. A file's id names the shard that made it, so the source keeps a *forward* until the file is gone.

A deleted file that `save_to` still lacks waits in a directory that no name leads to. Links, empty folders and the setting aside of an old version
are *errands*, which the first shard holds and its leader runs in order. A file's shard also records which nodes have locks on it.

Above 32 nodes, a node's requests share packets for up to 15 ms, and a leader's replies for 30 ms.

## Threads

Waking a thread takes longer than most requests do. In a run of small requests, at several thousand a second, one of the mount's
threads looks for work for up to 0.5 ms before it sleeps. It stops when other threads want its core.

## Views

A node that looks at a directory subscribes once, and answers its programs from its own copy. The shard's leader sends each
change to one node in each rack, and each node to four more. Views of directories of directories stay for 15 minutes. Sizes of growing files travel the same way and are never logged. A view
that the leader has not vouched for in 3 s answers nobody, and one that is unused for 30 s is dropped, or after the timeout and 3 s if it is small and the node has over 256. A task's first use of a
directory asks the leader for its version, and waits until the view has it. The kernel may remember a busy
directory's name for 10 ms, so that first use also checks the directories on the way.

## Membership

Each time a node joins it gets a new *incarnation*. It renews a lease with the root leader ten times in each timeout, and
stops answering when that lapses, after 0.6 of the timeout. The root leader retires an incarnation when its host refuses a
connection, when a successor joins, or after a whole timeout of silence. Each shard then logs one entry, which fails that
incarnation's growing files and strikes it from the holders of committed ones. Nothing depends on wall clocks.

A leader replaces retired voters with live nodes. A restarted node's old seats stay silent while their groups have a leader,
so an old disk never outvotes a working group. They wake only when there is none: after 1.5 s, or as soon as all the
voters have restarted, as after `weir down`.

## Repair

A shard's leader hands files that are short of a copy to the least busy members, a few at a time for each. A member fetches the
bytes and then claims the copy. A node that restarts or rejoins claims the copies that it still has in the same way.

## As a node fills

1. Until seven eighths of memory are in use, less 4 MiB, nothing is written to disk. Above 4 GiB, all but 516 MiB is used.
2. Cached bytes are dropped, except those that an open file's reader has yet to come to. They go only when spilling cannot keep up.
3. Files that are not being freed are spilled, in checksummed direct writes of 0.5 to 4 MiB that bypass the page cache. Bytes that
   have been read go first. Up to 16 MiB ahead of each reader stays in memory, or is read back before it is needed. So are the
   beginnings of the next three spilled files of the same step.
4. Files of a step whose files do get freed may fill all but a sixty-fourth of memory, less 4 MiB. So while readers keep up, none of
   them is spilled. Past that they go too, longest to live first, and the node keeps an eighth free again until the readers catch up.
5. When the spill is full too, writers stall, and resume in the order in which they stalled. [Few signals](../docs/file-calls.md#signals)
   interrupt a stalled write, and that fails its task. `weir status` and `weir why PATH` say who waits for what.

Stalled writes keep their bytes in memory up to a sixteenth of `--memory`, between 4 and 32 MiB. The rest, up to 2 MiB a write, wait in
an unnamed file in the spill folder, beyond `--spill`. If the disk refuses those too, they stay in memory for as long as the cap allows.
Past that, a write that would stall gets `ENOSPC`, and its file fails.

A spilled byte is written on two nodes and read back once. If a step's output is spilled as well as its input, the disks must take both.
The catalog's log shares the disk, so a node makes one write at a time for as long as that keeps its writers going, and otherwise up to
four. Spilling still slows the log. Readers that only just keep up with hundreds of files a second may then stay behind, so give each node
memory for several seconds of its traffic.

When files are deleted or freed, their disk space is written again, or given back within a second.

## Shares of a node

A step must often write its output before its input can be freed. So each step may fill a node only up to its share of memory and
spill together, and a later step's share is larger. A step's place comes from the pipeline's `writer`, `readers` and `keep`. Programs
outside any step count as the first.

| Steps that write, one after another | First step's share | Second's | Third's |
|---|---|---|---|
| 1 | 94% | | |
| 2 | 69% | 94% | |
| 3 | 54% | 74% | 94% |

Longer pipelines divide the range from 54% to 94% evenly. If the last step is not named as any rule's `writer`, each of these is 6% less,
and that is left for its results. Second copies may take 3% more than their step, and another 3% is for
repair. Reads have 4 MiB of their own. Commits, deletes and heartbeats need no room.

## Rings and the board

```
 write() ─▶ ring ─▶ home's memory ═══ TCP ═══▶ reader's node's memory ─▶ ring ─▶ read()
```

A *ring* is memory for one file, lent to one process. For reads in order, the server fills it. Otherwise the program does, and it is a *log*
of what that process has written and read, from which the server copies the writes to the file and the program answers its reads.
A ring holds only calls whose answers are certain: writes that the mount could not refuse, and bytes that the mount would hand over now.
Anything else that changes the file closes the ring first. So every error, the end of every stream,
and every wait for a writer of more than 20 ms comes from the mount.

| Concern | What holds |
|---|---|
| The file offset | The kernel keeps it. Each call moves it with `lseek`, so raw calls, `dup` and child processes see it right |
| C's stdio | glibc does not call `read` and `write` by name, so the library replaces three entries of its table `_IO_file_jumps` as it loads. Buffers and flushing are unchanged |
| A descriptor that is closed and used again | The server closes the ring before `close` returns. If the process has threads or the server has died, each call also checks the descriptor |
| A killed writer | A call is published by one atomic step after its copy, so it is wholly there or absent. The file fails as usual |
| `fsync`, `close`, the commit | They wait until the ring is empty |
| Full memory | The ring is given back, and the next write stalls in the mount |
| Signals | A read that waits for a growing file is interrupted by [the same few signals](../docs/file-calls.md#signals) as on the mount. No signal ends a ring's wait for room, or for a committed file's bytes. The library never allocates or waits for a lock, so handlers may call it |
| A dead, paused or cut-off server | Rings lapse in 100 ms and the board in 250 ms, and calls go to the mount |
| A program that overwrites its ring | It can spoil or fail only what it is itself writing or reading. The server checksums its own copy of the bytes |
| Other users | Only the server's user can open the memory |
| Memory | Rings count against `--memory`: 2 MiB each, at most 64 and a sixteenth of it, and 16 a process. One that is idle for a second is freed. The board may take another sixteenth |

For `stat`, the process keeps the mount's own answer. The server's read-only *board* gives the current size, and says whether
anything else has changed. A commit, rename or delete shows as soon as it would through the mount.

A process gets its first ring after 64 small calls or 8 large ones on one file. Calls of up to 1 MiB go through it, or less on a node
with under 128 MiB of memory. A listed reader that makes large calls also gets one on a committed file, unless the page cache has taken it over.

## The mount

- A writer gives the catalog 10 ms before it goes ahead, and none if other programs are creating files beside it. From the 16th of a quick series of
  unstreamed `"exit"` files in a directory that the task made, creates and renames go ahead too, unless the task holds a lock.
- Signals are held for the first second of a wait that a disk might also cause. Under `handles_errors`, a wait that is taken up again within a second counts on towards its limit.
- A directory's rename takes at least 30 ms. A lock that must not wait takes half a second to fail if another node has it, and so does a second node's `open` for writing.
- A node remembers 1,024 files that have been locked.
- In the search for circles, threads that wait for a lock of their own or in `poll` are given 20 s. A cluster of 500 nodes looks every 30 s.
