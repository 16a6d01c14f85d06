# A clean retry removed a lock file that another task held

A failed attempt had made `count.lock`. Its retry removed that, made another and locked it beside the holder. An update was lost, and every status was 0.

**Found by** independent testing of the core. Reproducers: `clean-retry-removes-a-held-lock-file`.

**Cause.** A restore looked at a failed file's writers, and not at those who lock it. Locks go by inode.

**Fix.** A task that asks for a lock on another's empty, unfinished file first has the log forget that file's author, so no restore takes it back. To ask for the locks at the restore would have missed a waiter, and met the failed attempt's own.

**Test.** `keeping restores::a_clean_retry_leaves_a_lock_file_that_another_task_holds`.

**Cost.** The lock file stays failed, which does not hinder locking it.

**The other order.** A restore could come between another task's `open` and its first request for the lock. That request now gets `EIO` if the file has lost its name, and its maker was a failed attempt of a step with clean retries.
To keep every failed file that somebody has open would have left empty outputs in their retries' way. It costs a round trip, for such files only.
The test is `a_lock_file_that_a_clean_retry_has_removed_since_its_open_cannot_be_locked`.
