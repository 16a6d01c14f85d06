# Under `ulimit -x`, a failed task's child committed

weir took it for a program outside `weir run`.

**Cause.** A task's tag did not fit under a hard `RLIMIT_LOCKS`.

**Fix.** The tag goes in the first of three limits that has no hard value.

**Test.** `tasks endings::a_failed_tasks_child_commits_nothing_under_a_limit_on_locks`.
