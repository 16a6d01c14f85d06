# A task's failure breaks the empty lock file that it made

**Open in 0.8.0.** The first `flock FILE COMMAND` makes its file. If that task fails before another has opened it, every other task's `flock` gets `EIO` until it is removed. A tester with the promise check found it.

**Cause.** The file is that task's output like any other, and fails with it.

**To avoid it,** make the file beforehand, or give it `commit = "close"`.

**Left to try.** Committing an empty, closed file with no rule when it is locked. A task that locks its output first would then leave an empty committed version.

**Test.** `handles locks::a_lock_file_outlasts_the_failure_of_the_task_that_made_it` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). A failed file can be opened and locked. A read still gets `EIO`. The test is `handles locks::a_lock_file_outlasts_the_failure_of_the_task_that_made_it`.
