# A loop of tasks with one output freed its inputs too soon

`for i in 1 2 3; do weir run --step sum -- cat raw/$i; done > all` freed each `"until-read"` input but the first while `all` still grew. If the script or its node then died, `all` failed, and those inputs were lost.
A review of [the fix for redirected outputs](redirected-output-fails-after-its-input-is-freed.md) found it.

**Cause.** Only the first task that wrote to an inherited file waited for its commit. A job's log gets the same calls, and holding every task's inputs had stalled a night.

**Fix.** Two things, which are safe whichever the file is:
- A task's bytes there are on two nodes before any of its inputs is freed, as after `fsync`. So `weir salvage` and `weir accept` have them.
- A task with no other output keeps its inputs until the file commits, while those of its node's tasks take under an eighth of `--memory`. If the file or the node fails, they stay.

A file that is also the task's standard error gets only the first. That test alone would not do, since a log may take only standard output.

**Tests.** `tasks freeing::a_loop_of_tasks_keeps_its_inputs_until_their_one_output_commits`, `endings::a_jobs_log_does_not_keep_the_inputs_of_its_tasks`. The limit on what is held [has since gone](loop-frees-inputs-to-make-room.md).

**Cost.** A log that takes only standard output keeps that share of inputs until it is closed. A longer loop cannot simply be run again after a failure, unless its output has a rule that names its step.
