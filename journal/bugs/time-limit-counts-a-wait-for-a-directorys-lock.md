# A time limit counted a wait for a directory's lock

**How it shows.** In the outside check with seed 784206 on 2d1db67b, a task with a `time_limit` of 3 s was ended in its first `open`, while another node was starved. It had done no work.
The task fails visibly, and under `weir work` that uses up an attempt.

**Cause.** The clock stops only for calls that the server has been given. The kernel keeps a call back while another holds its directory's lock, and that one may be waiting for the log.
The test shows this. That it is what the check met is reasoned.

**Fix.** While some change on the node has waited 0.2 s for the catalog or for a copy, the clock also stops for each task that has a thread in an uninterruptible sleep.
Linux does not say which lock that is for, so a task that waits for a disk then is spared too. It cannot be spared for longer than the change waits.

**Cost.** The first 0.2 s of such a wait count. During the rest, the server reads `/proc` for each task with a limit, twenty times a second.

**Test.** `tasks time_limits::a_wait_behind_another_tasks_call_in_the_same_directory_does_not_count`.
