# A lock was granted after its node had been lost

**How it showed.** In the outside check, a task's wait for a lock lasted through a cut of 19 s and then returned 0. It read a log that lacked what another node had appended under that lock.
The task had failed with its node, so `weir run` gave 125.

**Cause.** The node's membership was checked when the catalog granted the lock. The call then brought the task's open files up to date, which can wait out a cut, and did not check again.

**Fix.** It checks again at the end, for files and for directories.

**Test.** `waits locks::as_root::a_lock_that_waits_for_an_update_is_not_granted…` pauses the update's holders, so that the cut falls within the call's fetch.
