# A listing fails with another scan's task

**How it showed.** A reader listed a finished scan's folder, which has no directory rule. It waited for every running task of the writer step, and got `EIO` when one failed, though that one was writing another scan.

**Cause.** Nothing says which folders a running task was going to write in. To pass over its failure could give [a part of the inputs](listing-misses-inputs-still-to-come.md).

**Fix.** The catalog shows where it has written. Its failure does not count if that is in another folder under the same rule and not in this one, and no task has written in both (mount `calls/caller/scans.rs`).

A task that fails before it has written in any such folder still fails the listing. It has left the same log as one whose only file was meant for this folder, and there an error is the right answer.

**Test.** `answers listings::a_glob_outlives_the_failure_of_a_task_that_writes_another_scan`, `a_glob_fails_with_a_task_that_may_have_had_more_for_its_folder`.
