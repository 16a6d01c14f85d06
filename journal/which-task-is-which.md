# Which task is which

Since 0.9.0 [a task is its name](a-tasks-name.md). What this page says of marks and signatures holds only for replaying older logs.

## The problem

The root group counted tasks and knew nothing else of them. Four scripts showed what that costs:

| Script | What happened |
|---|---|
| A scheduler runs one sub-band twice | The step succeeded a task early, and the scan was imaged without a band |
| A task fails and is retried while another is queued | The step failed, and a healthy reader got `EIO` |
| A second night, with `tasks` | Its directory fired at once, empty, and imaging exited 0 |
| A second night after `weir finish` | Every wait ended in an error, and nothing could undo that |

## Knowing a repeat of a success

Without `--task`, a task repeats a success only if it writes one of its files again. Something must remember whose files those were.

| Option | Against it |
|---|---|
| Each committed generation keeps its writer's key | 10 bytes more for every file at rest. It misses the likeliest repeat: the operator deletes the bad file, and runs the task again |
| The root keeps every path of every task | No bound: 1,600 tasks that run all night write 400,000 files, and a zarr store has any number |
| The root keeps a hash of key and path for some of each task's files | Built |

A step's tasks share 2^18 marks, with one each at least, and a repeat offers up to 16,384 of its own. Both sides take the least hashes, so a repeat that writes the
same files always meets a mark. One that resumes, and rewrites a few of many, may not; the manual says so. The paths are taken after renames, or queue workers that all write
`.new` first would be one task.

Marks stop once the step has its count, so nights without a reset add nothing. 800,000 tasks take 800,000 marks, charged at 28 bytes each (22 MB) to the catalog's share of memory. The
unit test runs three such nights in 4 s, and its whole process peaks at 27 MiB. No real cluster has run that many. A step without `tasks` keeps 16,384 marks, since its count decides nothing.

A failed repeat must take its success back. Deleting that task's marks would need a scan or a second index, so the task is put in a set of undone ones instead.

## Failing a step

The old rule took any task that started after a failure for its retry. With a queue, that hid the failure: waits lost their limit. Never doing so fails the step early when a retry has another
command line. So the two questions are now apart. For *has the step failed*, a task that may be a retry cancels one failure. For *are waits limited*, only a true repeat does, or a success that wrote the
failed task's file again, or `weir write-off`.

A write-off does not count as a success. It was tempting, since the step could then end by itself. But a failure that had in fact been retried under another command would count twice, and a directory would fire
a file short.

## The next worker of a queue

The contract makes a task with a failed one's command line and rank its retry. The next worker of a queue is just that. It ran `cat part* > sum`, was shown
the failed part as absent, and exited 0. It also took the failed worker's record with it, so `weir retries` listed nothing and waits lost their limit.

| Option | Against it |
|---|---|
| Only `--task` makes a retry | astropy, casacore and SQLite get `EIO` on every scheduler's plain retry, which the contract forbids |
| Fail a retry that leaves any failed file that it was shown | A true retry never rewrites `out.tmp.1234`, so it and all later ones would fail |
| Show it the clean state, and judge it at its end by what it wrote | Built |

A true retry whose predecessor left only temporary names, and which lists their folder, fails once for nothing. The next attempt rewrites that one's files, and passes.

The root can often tell that a command line is shared: two tasks ran at once with it, or one succeeded and the next wrote other files. Then hiding names from listings would fail every worker
that lists the output folder, each failure adding to what the next is shown. So there they are listed, as on a disk.

One case is left as the contract has it: a second task, with no other known, that looks at the failed file and writes nothing. It cannot be told from a retry that finds nothing to do.

## An ending from before a directory

The directory is made in a shard and the step ends in the root, so no log orders them.

| Option | Against it |
|---|---|
| Wall clocks | No safety property may rest on them |
| The shard's leader stamps a new directory with the root's version | A task that makes a directory and exits at once can end before the stamp, and the directory would never fire |
| Every shard logs each ending before the task hears of it | 64 entries for one, and one stalled shard holds up every step |
| The maker stamps it with the version of its roster | Built. It costs one round trip, and only for a path under an `"exit"` rule |

The first design stamped each success anew. A second night that uses the same IDs without a reset breaks that: its first task repeats one of the last night's, the step is whole again, and the new
directory fires with one file. So a success keeps its first version for as long as any earlier task still counts towards it.

A task that is running at a reset could be a straggler or an early worker. Counting a straggler fires a directory early, and not counting a worker only makes it wait. It is not counted, and `weir reset` says so.

## until-read

It went by the furthest byte read, so `tail -c 10` freed a file, and astropy, which skips the padding, never did. Each task now keeps the ranges that it has read, each extended by 4 KiB so that near ones merge.
Of 15 files read in various ways by astropy, h5py and NumPy, the 6 that were read whole are freed, and so is a 43 kB file whose header alone was wanted: the library's buffer took all of it.

The marks used to be logged before the task's success. With the link to the root's leader cut, the input was freed and the task then counted as lost. Now the success comes first. That left a leak: nobody runs a
task again that has succeeded, so the input stayed for ever if its reader's node died between the two. So the success lists what was read, at 16 bytes a file in the root's log, and the
root's leader tells the shards for a node that has been retired.
