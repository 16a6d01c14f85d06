# A listing fails with another scan's task

**Open.** A reader lists a finished scan's folder, which has no directory rule. It waits for every running task of the writer step, and gets `EIO` if one fails, though that one was writing another scan.

**Cause.** Nothing says which folders a running task was going to write in. To pass over its failure could give [a part of the inputs](listing-misses-inputs-still-to-come.md).

**To avoid it,** give the scans' folders a directory rule. Or run the reader again.

**Test.** `a_glob_outlives_the_failure_of_a_task_that_writes_elsewhere`, which is expected to fail.
