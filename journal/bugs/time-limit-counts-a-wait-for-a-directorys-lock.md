# A time limit counts a wait for a directory's lock

**How it shows.** In the outside check with seed 784206 on 2d1db67b, a task with a `time_limit` of 3 s was ended in its first `open`, while another node was starved. It had done no work.
The task fails visibly, and under `weir work` that uses up an attempt.

**Cause.** The clock stops only for calls that the server has been given. The kernel keeps a call back while another holds its directory's lock, and that one may be waiting for the log.
The test shows this. That it is what the check met is reasoned.

**Open.** A fix must see that a task's thread waits in the kernel for this mount. Until then, leave a `--timeout` or two of slack in a limit.

**Test.** `tasks time_limits::a_wait_behind_another_tasks_call_in_the_same_directory_does_not_count`, which is expected to fail.
