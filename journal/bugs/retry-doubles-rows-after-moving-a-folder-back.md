# A retry doubles its rows after its task has moved a folder away and back

**Open in 0.8.0.** A task runs `mv a busy; cat busy/d >> all; mv busy a`, and fails. Its retry finds the row, as on a disk, and appends it again. So it does after `cat now; echo row >> all; mv next now`.
A review of [the fix for moved folders](retry-loses-work-of-moved-folders.md) found it. That fix stays, since without it the work on every folder that was moved for good is lost.

**Cause.** What a task has appended since it read a file is kept when that file moves or is replaced.

**To avoid it,** claim a folder with a lock, and not by moving it.

**Left to try.** Not counting a move back to where the task found the folder.

**Test.** `tasks going_back::a_retry_starts_clean_after_its_task_has_moved_a_folder_back` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). A disk doubles them too. The retry gets `EIO`, or one row under `retry = "clean"`. The test is `retries going_back::a_job_that_moves_a_folder_back_doubles_its_rows_only_on_a_disk`.
