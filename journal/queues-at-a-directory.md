# Queues at a directory

A soak failed: as 2,000 tasks started, `mkdir -p` took up to 5.6 s on one node. On 12 separate hosts the same calls left one at a time, 25 to 35 a second.

The kernel holds a directory's lock through each `mkdir` and create in it, also when the name exists, and asks the mount about the name meanwhile. That question
was the task's first use of the directory, which waits for a round trip to the catalog. Callers that wait together share a round trip, but these never did.

| Option | |
|---|---|
| Any round trip that began after the task started serves it | Keeps the promise. But a task that has run for hours, and is told of a file by other means, would race with the push |
| No round trip for the calls that make a name, since the log judges those | It must be known which call a LOOKUP belongs to, and the kernel does not always say |
| The library asks with `stat` before `mkdir` | A reader's `stat` may wait, and the failure was without the library |
| The first, but only once four round trips for one directory have followed each other, and only for 50 ms or as long as the last took | Passed the trial below, and failed the soak again. A call can need three round trips, one for each step of its path, and the first had expired when the last ended |
| The first, but only in a crowd of 16 tasks on the node, and for a second or eight times as long as it took | A task that was told of a file by a barrier could be told that it is missing |
| The same, but only to find a directory that the view has (kept) | Creates in a crowd wait for their own round trips again, unless they go ahead. The soak's figures below are from before this |

With the fourth: 400 tasks, released together on one node of two cores, on a machine with a load of 180. The longest `mkdir`, in seconds, in two runs each:

| | Before | After |
|---|---|---|
| Tasks that wait for the catalog | 1.5, 2.1 | 0.42, 0.48 |
| Tasks with `--task` | 1.9, 2.5 | 0.68, 0.64 |
| Writers that go ahead | 0.50, 0.41 | 0.38, 0.48 |

With what was kept, at a load of 100, it was 0.3 to 0.4 s where it had been 0.9 to 1.5. But the queue then forms at the create that follows, whose
longest went from 0.02 to 0.06 s up to 0.4 to 1.1.

When the tasks are still being started on those two cores, it takes 1.1 to 2.2 s either way: each holder of the lock then waits for a processor. Nothing
in a file system can take that lock away.

Two more causes had the same look:

- **A task with `--task` never went ahead.** An id makes it a repeat of any task that had it, and retries wait. The root group now says when no task is known to have had the id.
- **A reader held the lock.** With a leader paused, a sixth of the writers' `mkdir`s waited for the election, though writers go ahead. A reader on the same node was looking for the
  scan's name, under the same lock. When the catalog is late, its `open` now gets its placeholder from the view, and waits in the next request. Any other
  program's first look at a name still holds the lock while it waits.

## The core's mutex

Timers patched into the soak then showed that only 1 to 8 of a second's lookups still waited, but each for up to 1.1 s. The machine had eight runnable threads for each core, so a turn at
the core's mutex took milliseconds, and the catalog's thread took one for every message. It now takes one for all that have come. In one run the longest such wait was then 0.6 s. That would
also explain why the node in the first failure was slow in everything, just after it had become the root's leader; we could not check that.

**What is left** is the kernel's: one call at a time in a directory, and one rename between directories at a time in the whole mount, each with a few wake-ups, and a rename with its
log entries. At that load a queue drains at 15 to 100 calls a second, so hundreds of tasks on one node can still wait for over 5 s.

## A scan's burst, at 0.10.0

In the night of 1,600 chunks on five servers, each catalog thread spent about 0.37 s a scan, tasks' ends included, and they averaged 44% busy in the worst half second. Under a third of their samples were
under the mutex, and a tenth applied entries. Most of the rest were in the runtime, the sockets and the scheduler. With 400 chunks on eight cores, they ran for 7.1 to 7.4 s and waited 12 to 14 s
for a core, and the log's threads 1.7 to 1.8 and 8.5 to 13. So the burst seems to wait for processors at each wake-up, more than for one thread.

A time slice of 0.1 ms for both threads, by `sched_setattr`, gained nothing: the firing came 0.28 to 0.39 s after the last close in one run, against 0.13 to 0.36 in two without it.
Lookups from snapshots, and submitting without the mutex, have not been tried.
