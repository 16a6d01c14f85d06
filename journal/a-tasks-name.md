# A task is its name

## The problem

Release 0.8.0 knew a repeat [by the files that it wrote or looked at](which-task-is-which.md). A repeat that learnt elsewhere that its work was done made no call, like a queue's idle worker.
It [counted twice](bugs/idle-repeat-counts-twice.md), and the step succeeded a task early. No closer look at calls can tell those two apart.

An attempt that was still running when its repeat started also [overwrote the repeat's result](bugs/older-attempt-overwrites-its-repeat.md), and both exited 0.

## Counting

Equal names are one task, unless they have no id and overlap. So a step keeps a count of successes for each name, 28 bytes a name, and a start takes one back.
The count of a name is then the most runs that ever overlapped, which can be short and cannot be over.

| Case | Choice | Why |
|---|---|---|
| A name has a success and a failure, and a run starts | It takes the success | If it took the failure and only redid the success's work, that would count twice |
| A step has more names than `tasks` or 2^18 | Later successes are not counted, unless it has no `tasks` | Their repeats could not be known |
| Successes without an id from an older log | Any new run without an id takes one | Their marks were made of paths, and give no name |
| Lacking tasks after such repeats | The step stays `open`, and `weir status` says so | `troubled` would end the waits of a step whose last task is only slow |

One look at files is left. A success that rewrote a failed task's file takes that task off the list of those awaited, so that a corrected command line ends the trouble. It adds nothing to the count.

The old counting stays in core `root/steps/former.rs` and `root/successes.rs`, since logs of root editions 0 to 2 must replay as they ran. The mount's part is gone.

## The fence

| Option | Against it |
|---|---|
| Every request carries its attempt, and each shard keeps the fenced ones | An entry in every shard for each repeat, 16 bytes on every request, and a set that is never safe to prune. The old node must still fail the attempt's growing files, or the repeat gets `EBUSY` |
| Kill the old attempt | A signal does not stop a request that is on its way, or reach a paused node |
| The old node gives its word | Built. It costs a wait for that node |

The root puts the old attempt in the roster's `fenced`. Its node fails it and shuts its gate, which every change passes on its way to the log. It waits for the changes under way and for its files' failures,
and then logs the task's end. Only then does the repeat's command start. A first attempt pays one atomic count for each change, and no message.

If the old node is retired instead, its last requests may still be on their way, and a shard takes them until it has followed the roster. So the repeat asks every shard whether it has.
The root remembers the last lost attempt of each id for that, since the loss may come long before the repeat. Both waits have [changed since](a-fence-without-an-answer.md).

The first draft logged a fenced task's success as a failure. That let the repeat start while the old task's gate was still open. The root now refuses the success, and the node stops the task as above.

Nothing here was timed.
