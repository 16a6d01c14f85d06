# A retry doubles its rows after its task has moved a folder away and back

**Open.** A task runs `mv a busy; cat busy/d >> all; mv busy a`, and fails. Its retry finds the row, as on a disk, and appends it again. So it does after `cat now; echo row >> all; mv next now`.
A review of [the fix for moved folders](retry-loses-work-of-moved-folders.md) found it. That fix stays, since without it the work on every folder that was moved for good is lost.

**Cause.** What a task has appended since it read a file is kept when that file moves or is replaced.

**To avoid it,** claim a folder with a lock, and not by moving it.

**Left to try.** Not counting a move back to where the task found the folder.

**Test.** `tasks going_back::a_retry_starts_clean_after_its_task_has_moved_a_folder_back`, which is expected to fail.
