# Another task passed for a retry, and the failure was forgotten

Reproducers: `retries-forgets-failed-task`, `second-array-passes-for-a-retry`.

The same command line in another folder, or the same index in another job array, took a failed task out of `weir retries`.

**Cause.** Any task with the same key replaced the failure as it started.

**Fix.** It does so only from the same directory, and with no variable set differently. Otherwise the failure stays until one of its files is written again, the step has its `tasks`, or it is written off.

**Test.** `tasks repeats::a_failure_stays_when_its_command_line_succeeds_at_other_work`.
