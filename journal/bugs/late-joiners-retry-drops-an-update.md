# A late joiner's retry dropped a finished task's bytes

Task A wrote a slice of a `"close"` file and got 0. B's first write was waiting for a slow catalog, and kept the file growing. B was killed, and its retry started from the version before A's.
The outside check saw that once in 397 cases.

**Cause.** A told the log that its bytes were shared only if another task had joined by its end. Under `after` or `closes`, a task can join long after that.

**Fix.** A leaves a mark on the growing file, and whoever joins later logs that it is shared. The file then [stays failed for every retry](../retrying-a-shared-file.md).

**Test.** `handles failed::a_retry_does_not_drop_the_bytes_of_a_task_that_had_gone_before_it_joined`.
