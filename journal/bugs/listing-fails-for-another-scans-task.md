# A listing fails with another scan's task

**How it showed.** A reader listed a finished scan's folder, which has no directory rule. It waited for every running task of the writer step, and got `EIO` when one failed, though that one was writing another scan.

**Cause.** Nothing says which folders a running task was going to write in. To pass over its failure could give [a part of the inputs](listing-misses-inputs-still-to-come.md).

**Fix.** The catalog shows where it has written. In a step without `tasks`, its failure does not count if it started after this folder's writers, and has written in a later folder under the same rule, and none of them has (mount `calls/caller/scans.rs`).

The first fix spared any task that had written only in another folder, also in a step with `tasks`. A review of it killed a task that was about to cross from one scan into the next, and got a part of that scan.

**Test.** `answers listings::a_glob_outlives_the_failure_of_a_task_that_writes_a_later_scan`, `a_glob_fails_with_a_task_that_may_have_had_more_for_its_folder`.

**Open.** Any other failed task still fails the listing: one that has written in no such folder or in an earlier one, and any in a step with `tasks`. No fix is possible. It has left the same log as one whose next file
was meant for this folder, and there an error is the right answer. Give the scans' folders a directory rule, or run the reader again after the retry. `a_glob_outlives_the_failure_of_a_task_that_writes_elsewhere` is expected to fail.

**Related.** The review's case was `listing-spares-a-task-that-died-before-its-second-scan`.
