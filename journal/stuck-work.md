# Stuck work

**Problem.** A task that hung held its scan for the rest of the night, while `weir status` said that all was healthy. Nothing listed running tasks, and only `kill` on the right host ended one.

## Ending a task

A signal alone is not safe: a handler may close half a file, which commits under `"close"`. So the task's own node logs a fence, waits until the task's failure is logged, and only then tells `weir run` to signal.
That is the path by which a repeat fences an earlier attempt, so the log has no new entry, and a worker's queue sees an ordinary failure.

## Timing a task

| Option | |
|---|---|
| Wall time | An imager waits most of a scan for its directory, and a full cluster would time every writer out at once |
| Count each wait's start and end | Exact, but every blocked read pays, and a wait in the library's ring never reaches the server |
| Stop the clock only when all its threads are idle | It needs `/proc` for every thread, and charges a program whose progress thread spins while its reader waits |
| Sample every 50 ms (chosen) | Calls pay nothing, and nothing runs unless a step has a limit. A ring shows its sleeper, so it is sampled too |

Each sample counts 50 ms however late it comes, so a busy or paused server makes the limit longer. A task with one call waiting is not charged, even if another of its processes hangs.

A first test showed that a queue gave a fenced attempt up with an empty cause: it reads a task's end before the root group fills the cause in. The task's node now sends it.

## Listing tasks

The root group knows which tasks run, but not their files or waits, and it is the busiest group. So `weir tasks` asks each server, and `weir cancel` goes to the task's own. A node that cannot be asked is soon lost, which fails its tasks anyway.

## A scan's age

A directory's `ctime` moves with each new name, so a scan that trickles would always look young. Its time of making would age folders that are prepared at dusk, and a clock in the leader would start again at each election.
So the shard stores the time of the first counted file. No decision goes by it.

"Cannot go on" uses no timer: it is worked out from the steps' states and the directories' counts. How long is too long is the alert's to say.
