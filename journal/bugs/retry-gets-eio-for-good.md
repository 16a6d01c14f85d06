# A retry got `EIO` for good from a file that it shared

The outside check met the first form in every run.

**After a rename.** A task renamed its file over another task's growing one, and failed. Every retry got `EIO`, since the last committed version lacked the other's bytes.
The displaced file now grows on [behind the new one](../retrying-a-shared-file.md#versions-behind-a-file), and becomes the previous version if it commits. The retry waits for that.

Two earlier fixes were wrong. One went back to the version before both, and so lost an update. The other committed a closed file with no rule at the rename. A review of it found that, if both
tasks then failed, the retry read the other's half-written file.

**After an append.** Task b appended to a's growing log and exited 0, and a then failed. No version had b's bytes without a's. Now b's node commits one before b is told 0: the previous version, and b's appends.
A tester then showed a table that lost its header, and an index that pointed at the wrong record. So a task that has seen the file's size counts as having read it.

**After a rewrite.** The outside check then met this order: the failed task's rename came first, and a successful task opened that file with `O_TRUNC` and wrote it.
If it had not looked at the file, and nobody else has written since, all of it is committed for the retry in the same way, at any size.

**Tests.** `tasks going_back::a_retry_starts_clean_after_a_rename_over_another_tasks_growing_file`, `a_retry_is_not_shown_the_file_of_a_failed_task_that_it_renamed_over`,
`a_retry_can_append_to_a_log_that_a_successful_task_shared`, `a_retry_does_not_start_from_what_another_task_worked_out_from_its_bytes`, `a_retry_starts_from_what_a_successful_task_wrote_over_its_file`.

**Cost.** A displaced file takes room until its successor commits, and that successor goes to disk first. If the displaced file fails meanwhile, so does its task.
A task that leaves a shared file copies it, up to 16 MiB. Its bytes may be at a lower offset for the retry.

**Open in 0.8.0.** The retry still gets `EIO` in four cases. Use `weir accept`, remove the file, or give each task its own.

- *The successful task had read the file, seen its size (as `fopen` and Python do when they append), or written in place.* No fix is possible. `n=$(wc -l < log); echo $n >> log` and `wc -l < log; echo 7 >> log` make the same calls.
  The first's line is false without the failed task's, and the second's must be kept.
- *The appends are to a file of over 16 MiB:* `a_retry_can_append_to_a_large_log_that_a_successful_task_shared`. That test passes with no limit, but then each task's end copies the whole file.
  Twenty tasks that each added a line to 150 MiB took 18.8 s in place of 0.8 s, with no failure, and each needed that much room. So the limit stays.
- *The task had read another's file, written this one, and removed the first:* `a_retry_starts_clean_after_its_task_has_removed_a_ticket`. No fix is possible. `cat ticket; test -e all || work > all; rm ticket` must find `all` absent.
  A job that makes `all` from its first part, and appends the others, makes the same calls until it dies, and [loses that part](retry-loses-parts-consumed-into-a-new-archive.md) if it finds `all` absent.
  A tester of ordinary programs reported it as `retry-of-make-fails-for-good-after-a-ticket-is-removed`.
- *The task has appended to a log, and then made a file with no rule that another has read and that the retry uses again:* `a_retry_that_appends_to_its_log_may_use_its_own_file_that_another_has_read`. No fix is possible.
  These are the calls of [results and their progress file](retry-trusts-a-progress-file.md), where going on gives a wrong answer. Remove the log. A review found it, as `retry-with-a-log-cannot-read-its-own-earlier-file`.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). That error is now the rule, until the file is removed or accepted. The test is `retries going_back::a_file_that_holds_a_successful_tasks_bytes_stays_failed`.
