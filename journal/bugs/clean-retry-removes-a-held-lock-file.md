# A clean retry removed a lock file that another task held

A failed attempt had made `count.lock`. Its retry removed that, made another and locked it beside the holder. An update was lost, and every status was 0.

**Found by** independent testing of the core. Reproducers: `clean-retry-removes-a-held-lock-file`.

**Cause.** A restore looked at a failed file's writers, and not at those who lock it. Locks go by inode.

**Fix.** A task that asks for a lock on another's empty, unfinished file first has the log forget that file's author, so no restore takes it back. To ask for the locks at the restore would have missed a waiter, and met the failed attempt's own.

**Test.** `keeping restores::a_clean_retry_leaves_a_lock_file_that_another_task_holds`.

**Cost.** The lock file stays failed, which does not hinder locking it. A restore that comes between another task's `open` and its first request for the lock is not caught.
