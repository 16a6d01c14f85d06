# A listing fails with another scan's task

**How it showed.** A reader listed a finished scan's folder, which has no directory rule. It waited for every running task of the writer step, and got `EIO` when one failed, though that one was writing another scan.

**Cause.** Nothing says which folders a running task was going to write in. To pass over its failure could give [a part of the inputs](listing-misses-inputs-still-to-come.md).

**Tried.** The first fix spared any task that had written only in another folder. A review of it killed a task that was about to cross from one scan into the next, and got a part of that scan.
The second spared only a task in a later scan. That gave a part if the task went through the scans backwards. Both were undone, since an error is better than a part.

**In 0.8.0.** Any task that fails while the listing waits for it fails the listing. No fix is possible. It has left the same log as one whose next file was meant for this folder, and there an error is the right answer.
Give the scans' folders a directory rule, or run the reader again.

**Related.** The review's case was `listing-spares-a-task-that-died-before-its-second-scan`.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The listing waits for the step, and so for the retry. With a directory rule it does not.

**Test.** `readers listings`: `a_glob_waits_through_its_writers_failures_for_their_retries`, `a_directory_rule_spares_a_glob_the_failure_of_another_scans_task`.
