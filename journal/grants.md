# Granting a directory to the node that fills it

Since [every create got the log's answer](the-logs-answer.md), a task made one small file for each log entry, and waited out every election. [Going ahead of the log](writers-that-do-not-wait.md) had let two nodes win one name.

**Taken out in 0.11.0: see [why](no-early-answers.md).** The rest is as it was written for 0.10.0.

**Kept: a logged, exclusive grant of a directory that one node fills. No grant covers a shared scan.**

## The design

| Question | Answer | Why |
|---|---|---|
| Who gets one? | A node on which one task has made 16 files in a row, in a directory with no subdirectory, rule or other node's file | A grant in the `mkdir` would go to whichever writer began a scan, and its pause would stall all the others |
| What does it cover? | Creates without `O_EXCL` | An unlogged name is lost with its node. One that was a lock could then be won twice |
| How does the holder know that a name is free? | Its view shows the grant, and so every name from before it. All later ones are its own | It needs no list from the shard |
| What of its other requests? | Each waits for the creates that were answered before it | The log never shows a commit without the files made earlier. A lost node then looks like one that was lost a moment sooner, and no audit meets an unknown copy |
| What recalls it? | Another node's sync, a request that names a free name, and the directory's move or removal | The log refuses the change, and its sender waits for the grant's end and asks again. The recall itself is not logged |
| What ends it? | Its return, or its holder's retirement | No clock decides |

The [earlier lease](creates.md) gained 2 to 12%, since `close` then waited for the log anyway.

If the log refuses a create after all, which takes a shard that has lost its log, the file fails and so does its task.

## Measured

The change by itself, in turn on a virtual machine that ran nothing else, with `--cores 8`:

| Files a second | b51f0172 | 1bb4f3e1 |
|---|---|---|
| `weir bench small-files` | 1,478, 1,453, 1,339 | 2,375, 1,946, 2,875 |
| The same without the library | 1,563, 1,466, 1,550 | 2,847, 2,411, 3,264 |
| `weir bench directory --files 8000`: one node | 3,236, 3,166, 2,928 | 5,018, 4,039, 4,984 |
| One directory from four nodes, which is not granted | 2,739, 2,864, 2,788 | 2,872, 2,654, 2,585 |

The rest ran on 8 cores of a virtual machine whose other cores had a load of 110 to 170, in turn, three runs each. "Before" is 073ddcf5, and other changes lie between it and the grant, 1bb4f3e1.

| Files a second | Before | With grants | Goal |
|---|---|---|---|
| `weir bench small-files --cores 8` | 1,342, 1,060, 976 | 2,075, 2,419, 1,445 | 10,000 |
| mdtest, three ranks on three nodes, a directory each: create | 998, 920, 1,219 | 4,058, 4,616, 4,318 | Ten times |
| stat | 15,339, 14,261, 18,961 | 8,974, 10,291, 15,221 | Ten times |
| read | 6,298, 9,257, 11,703 | 6,577, 8,066, 10,654 | Ten times |
| mdtest in one directory, which is not granted: create | 909, 1,008, 1,051 | 857, 830, 793 | Ten times |
| One Python task, files of up to 9 kB with no rule | 303, 236, 465 | 2,491, 2,343, 2,570 | |
| with `fsync` | 202, 212, 264 | 348, 278, 249 | |
| with a rename of each | 162, 104, 207 | 249, 242, 257 | |
| with `O_EXCL` | 306, 323, 469 | 379, 315, 345 | |

mdtest ran with `-F -n 1000 -w 3901 -e 3901 -X`, and each rank read its own files. Its and Python's rates leave out the commits at the tasks' ends. Why its `stat` and its shared directory were slower was not found out.
With its shard's leader paused, the Python task's slowest file took 13 to 15 ms, and 189 to 267 ms before.

**Every goal for a rate was missed.** Batching by itself, with the wait as a switch in one binary:

| Creates and commits leave | Small files a second |
|---|---|
| At once | 1,947, 1,706, 1,713 |
| Every 2 ms | 2,337, 1,891, 1,639 |
| Every 5 ms (kept, and the row above) | 2,075, 2,419, 1,445 |
| Every 20 ms | 2,291, 2,660, 2,029 |

The wait is added to each commit, so the longest was not taken. It has since been limited to times when several creates are unlogged, so that a program which syncs each file never meets it.

## What is left

10,000 files a second on 8 cores allow 0.8 ms of CPU for each. With a grant and no batching, one took about 2.6 ms: 30% in the FUSE threads, for 13 requests, 28% in the three catalogs, 12% in the workers, and 10% each in the links and the programs.
No function has 2%. The wrong guess was that the wait for the log was most of it. The goal needs creates and writes that do not pass through the kernel, and one record for many files.

A silent holder stalls those who look inside its directory, until it is retired. At first it also stalled a `stat` of the directory, and through one `mv`, all of a node's renames between directories.
`stat` now takes the logged times, and a rename that first meets the directory recalls the grant while the kernel is still walking its path.

## Why no grant covers a scan

Hundreds of unmodified writers call `mkdir` on one name that weir was not told. Exactly one may get 0, and any other `EEXIST` only once the directory exists. A node that answers alone cannot know whether another has called yet.
So at most one node, the holder of the parent, can answer alone, and every other must hear from it. That only moves the wait from a leader to a holder. A paused leader is replaced in 0.2 s, since a majority has all that it has answered.
A paused holder may have answered anything, so it must be waited for until its lease is over.

File names could be reserved by pattern, from the last scan's. But each writer's `mkdir` and first look come before its create, and need the same leaders. So the work went into [failover](slow-leaders.md#on-real-servers).

## Tests

`weir-sim grants` passed 3,000 seeds. Its first runs found that a retired node's commit could be reported as a deletion, or as a lost name. Eleven bugs were planted, as switches in one build, and nine were caught at once.
A rule that fires under a grant needed a check of its own, and a grant used with no lease needed a filler that is slow and steady. Both are now caught.
