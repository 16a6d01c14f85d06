# Rounds of a step

**The problem.** If nobody runs `weir reset`, the next night's tasks join a step that has already succeeded. Between two of them, a listing gave the files so far with status 0
([the bug](bugs/success-speaks-for-later-tasks.md)). The ingest must never be refused for this, since the sky cannot be observed again.

| Option | Why not |
|---|---|
| Wait only for running tasks, as 0.10.0 did | The gap between two tasks gives a wrong answer |
| Fail every listing once a step has had more than `tasks` tasks | Workers would use up their attempts, and a night with nobody awake would give no images |
| Reset the step by itself | It would forget the failures and names of a night that may still be in use, and would make restored versions pass for final |
| Reopen the step until `tasks` more have succeeded | Chosen |

These were reasoned, and only the last was built.

**The rule.** A task that is no repeat and no retry, and that starts after its step has succeeded, begins another round. The step is open until `tasks` more have succeeded, or until `weir finish`.
The successes of earlier tasks, also of those that still run or are retried later, are added to what the step needs. So they never make up the new count.
The new success has a new date, so the night's `"exit"` directories fire on it. Steps under `weir work` have no rounds, since their queues say when they end.

**Cost.** One stray task after a success holds that step's readers until `weir finish`, and so does a task that starts after `weir finish`. The task is told so. Independent testing reported that as a step back (`one-more-task-reopens-a-step-for-good.sh`). It stays, since nothing tells such a task from the first of another night. Each step has one more stored field at level 12.

**What remains.** A night whose tasks have the same names as the last is a set of repeats by declaration, and a reader that starts before the night's first task cannot know of it. Both still need `weir reset`.
