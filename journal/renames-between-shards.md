# Renames between shards, hard links, and removing a night

## Renames

`os.replace` between folders got `EXDEV` 17 times in 20. A generation's id names its shard, and commits, audits and size reports are all sent by it.

| Option | Against it |
|---|---|
| The mount copies the file to a new generation | It costs the file's size, breaks open handles and followers, and cannot move a failed file or a folder |
| The first shard stays in charge, and mirrors the entry to the other | Every commit waits for two logs, for the rest of the file's life |
| The source drops the name at once, and the target adds it | For a while the file has no name, and a refused rename may find its old name taken |
| **The source freezes the entry, the target runs the ordinary rename on a copy, and the source leaves a forward** | Three log entries for one. For a moment both names are in the logs. Each later request about the file costs one more hop |

The core's client follows the steps and the forwards itself, so the server and the simulator needed no code for either. The source's leader takes over after a tick.

A directory's new path was ordered by its parent's version, which assumed one shard. The target now sets its clock past the source's.

5,000 simulated nights with such renames kept every promise. Bugs planted in 500 nights each:

| Bug | Nights that caught it |
|---|---|
| The leader does not take over | 7 |
| A transfer arrives twice | 30 |
| No forward is left | 181 |
| The clock is left behind | 99 |
| A delete cancels a save | 418 |
| The entry misses a retirement on its way | None. A unit test holds it instead |

### Seeing both ends at once

Each directory's view trails the log by itself, so a running task could see both names, or neither, also within one shard. A task's first look was already
right: it waits for the renames out of that directory. These were reasoned:

| Option | Against it |
|---|---|
| The rename waits until every view has both ends | One slow node holds up all renames |
| The new entry says where it came from | A name that has gone has no entry to say where it went |
| A node brings all its views up to date at each such rename | Every task on 500 nodes pays for a rename that it never looks at |
| **A directory says when a rename last crossed it, and a task that sees that change treats its next looks as first ones** | A round trip for each directory that the task then uses |

Two tasks that compare notes outside the mount can still disagree for as long as views trail, as about any other change.

## Hard links

zarr 3 publishes a key with `link` and then `unlink`. A second name for one generation would have two rules for its commit, its keeping and its saving. An
alias that the mount resolves would be missed by directory rules and `save_to`, silently. So the new name gets a copy. What a copy cannot do is show a write through the other
name, and so such a write is refused while both exist. So is an exclusive lock, which would not keep out those who lock the other name. Attributes are set on
each name in turn, under one lock for the whole cluster, so that two changes at once leave all names alike.

## Removing a night

Each `unlink` waited for the log, and the kernel sends one at a time for a directory.

| Option for `rm -r` | Against it |
|---|---|
| Every `unlink` returns at once | Outside `weir run` nothing can hold a process's exit, so the next task could see the file. Two programs could both win an `unlink` that they use as a claim |
| The node takes a lease on the directory, and unlinks locally | Writers in that directory stall, for ten seconds if the node goes silent |
| **Only GNU `rm`, in a directory that it has listed, and its `rmdir` waits** | `shutil.rmtree`, `find -delete` and `rm dir/*` are no faster |

`rm` claims nothing until its `rmdir` has returned, so to everyone else it is only a little slower than it thinks, and no view needs an overlay.
`weir rm -r` has each shard drop 2,048 names in one entry, in 16 directories at a time.

| Measured | Before | After |
|---|---|---|
| `rm -r` of 12,800 files on 50 machines, one run each | 5.58 ms a file | 0.138 ms |
| `bench/remove.py rm --scans 3`, eight nodes on one overloaded machine, alternately | 2.36, 2.26, 1.38 ms | 0.11, 0.13, 0.11 ms |
| `bench/remove.py rm --scans 10`, on a quiet machine | | 0.22, 0.23 ms |
| `bench/remove.py weir --scans 500 --nodes 6`: 800,000 files, on one overloaded machine, one run | | 12.5 s |
