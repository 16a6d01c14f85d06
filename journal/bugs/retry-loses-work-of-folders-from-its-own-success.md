# A retry loses the work on folders that its task's earlier success had made

**How it showed.** A task made three folders and succeeded. A repeat with the same `--task` appended each folder's file to a result, moved the folder to `done/`, and failed after two.
Its retry gave 0, and the result had only the third. It is right with files in place of folders, or if another task made them. A developer found it by varying [the fixed case](retry-loses-work-of-moved-folders.md).

**Cause.** Only the rename of another task's folder keeps what was made from its files. `will_move` counts any earlier attempt's folder as the task's own, though a retry need not make it again.

**Open in 0.8.0.** No fix was tried. Make the folders in a task with another `--task`.

**Test.** `retries going_back::a_retry_does_not_lose_the_work_on_folders_that_its_tasks_earlier_success_made` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry gets `EIO`. The test is `retries going_back::a_retry_does_not_lose_the_work_on_folders_that_its_tasks_earlier_success_made`.
