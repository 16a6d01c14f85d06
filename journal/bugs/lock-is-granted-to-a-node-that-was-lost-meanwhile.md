# A lock was granted after its node had been lost

**How it showed.** In the outside check, a task's wait for a lock lasted through a cut of 19 s and then returned 0. It read a log that lacked what another node had appended under that lock.
The task had failed with its node, so `weir run` gave 125.

**Cause.** The node's membership was checked when the catalog granted the lock. The call then brought the task's open files up to date, which can wait out a cut, and did not check again.

**Fix.** It checks again at the end, for files and for directories.

**Test.** `a_lock_is_not_granted_once_its_node_has_been_lost` passes without the fix too. The gap opens only if the cut falls within the call's fetch of another node's update, and no test forces that.
The cause was found by reading, and fits the record's times.
