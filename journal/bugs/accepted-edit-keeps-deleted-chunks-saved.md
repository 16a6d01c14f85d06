# What a failed edit had deleted stayed in the saved store

**How it showed.** A task deleted a chunk, wrote another and failed. After `weir accept`, or a corrected command that was no retry, the copy had both chunks, and `weir wait --saved` gave 0. A tester of the operator's commands found it.

**Cause.** Only a retry took up the names that the log kept.

**Fix.** `weir wait --saved` and `weir down` look at the names of failed tasks too. They are set aside once their folder has an accepted file. One that the task or a later one has committed counts too, if the log says that the task had closed a file there:
otherwise it may only have been clearing up. Until then the copy is the old version, whole.

**Tests.** In `saving edits`: `what_a_failed_edit_deleted_leaves_the_copy_once_that_has_newer_files` and `what_a_failed_task_only_cleared_stays_saved_when_another_writes_there`.

**Cost.** Each wait walks the folders that failed tasks have left so. A change in place takes one more log entry. Log format 8.
