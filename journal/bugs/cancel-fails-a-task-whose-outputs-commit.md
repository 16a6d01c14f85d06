# `weir cancel` failed a task whose outputs committed

**How it showed.** `weir cancel` met a task whose command was just exiting 0. It gave 0, and `weir run` gave 125 with "the task failed after it had committed 3 files", one of them under `"exit"`.
The files were whole, but readers went on with the output of a task that had failed. The outside check saw it three times with seed 485526 on f390da20. A `time_limit` had the same race.

**Cause.** The command's exit meets its files' rules, and its success is logged in a later step. A stop took effect only through its fence, which could reach the log between the two.
It did so whether the stop began after the exit, or began before it and was slow to be logged.

**Fix.** The task's node decides once which came first (mount `tasks/run.rs`). If the stop did, the exit fails the task before any rule is met. If the exit did, no fence is logged, and `weir cancel` gives 1 at once.
An attempt of `weir work` commits nothing before its success is logged, so the log already made that one decision, and an attempt can still be cancelled until then.

To let a late cancel fail the files that are still on their way was rejected: others may have committed, which is the same wrong answer. `weir rm` ends a commit that waits.

**Tests.** In `tasks cancelling`: `a_cancel_is_too_late_for_a_task_whose_files_are_committing`, which pauses one shard's majority, and `a_task_that_exits_before_it_is_logged_as_overdue_commits_nothing`.
