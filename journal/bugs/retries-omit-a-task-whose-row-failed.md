# A task whose shared output had failed was never listed

**Found by** independent testing of the guards and the admitted limits: `retries-omit-a-task-whose-row-failed`.

**How it showed.** Two tasks appended rows to one table, and one was killed, which failed the table. The other gave 0. After the restore and the retry, its row was missing.

**Cause.** A shared output that had already failed only kept the task's inputs.

**Fix.** The task fails, unless that file is also its standard error. One task's error in a job's log still fails no other.

A task that has given 0 before their file fails is [another bug](killed-loops-rows-are-lost.md).

**Tests.** `retries shared_output::a_task_whose_row_fails_with_anothers_is_listed`.
