# A retry got `EIO` for good from a file that it shared

The outside check met the first form in every run.

**After a rename.** A task renamed its file over another task's growing one, and failed. Every retry got `EIO`, since the last committed version lacked the other's bytes.
The displaced file now grows on [behind the new one](../retrying-a-shared-file.md#versions-behind-a-file), and becomes the previous version if it commits. The retry waits for that.

Two earlier fixes were wrong. One went back to the version before both, and so lost an update. The other committed a closed file with no rule at the rename. A review of it found that, if both
tasks then failed, the retry read the other's half-written file.

**After an append.** Task b appended to a's growing log and exited 0, and a then failed. No version had b's bytes without a's. Now b's node commits one before b is told 0: the previous version, and b's appends.
A tester then showed a table that lost its header, and an index that pointed at the wrong record. So a task that has seen the file's size counts as having read it.

**Tests.** `tasks going_back::a_retry_starts_clean_after_a_rename_over_another_tasks_growing_file`, `a_retry_is_not_shown_the_file_of_a_failed_task_that_it_renamed_over`,
`a_retry_can_append_to_a_log_that_a_successful_task_shared`, `a_retry_does_not_start_from_what_another_task_worked_out_from_its_bytes`.

**Cost.** A displaced file takes room until its successor commits, and that successor goes to disk first. If the displaced file fails meanwhile, so does its task.
A task that leaves a shared file copies it, up to 16 MiB. Its bytes may be at a lower offset for the retry.

**Open.** The retry still gets `EIO` if the successful task had read the file, seen its size (as `fopen` and Python do when they append), cut it or written in place. Its bytes may then depend on the failed task's, so no clean version exists.
It also does past 16 MiB, where each task's end would copy the whole file: `a_retry_can_append_to_a_large_log_that_a_successful_task_shared`. Use `weir accept`, or give each task its own file.
