# A time limit counts a wait behind another task's lookup

**Found by** an existing test, once a lookup of a new name could wait for the shard's leader.

**How it shows.** While the catalog is away, one task's call waits in weir with its directory's lock. Another task waits for that lock in the kernel, and fails for running past its `time_limit`.

**Cause.** Tasks that are held in the kernel were looked for only while a change or a copy was slow. A lookup that waited for its view did not count, though it holds the same lock.

**Fix.** Any call that waits for the cluster counts.

**Test.** `tasks time_limits::a_wait_behind_another_tasks_call_in_the_same_directory_does_not_count`.
