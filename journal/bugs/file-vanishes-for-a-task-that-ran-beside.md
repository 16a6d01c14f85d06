# A failed file vanished for a task that had run beside its writer

A task found a growing file, the writer's node crashed, and the task's `unlink` gave `ENOENT`. To everyone else the file was there, and failed. The hour's soak met it twice.

**Cause.** The workload's tasks share a command line and have no `--task`. One that starts after any of them has failed is taken for a retry. It was then shown the failed files of
*every* earlier attempt with that command line as they were before, also of those that still ran when it started. A repeat starts after the other has ended.

Reading the same path showed a second fault. A true retry whose `stat` was waiting when its earlier attempt's file failed was told that the file exists, so `test -e out ||` skipped the work.

**Fix.** The root group tells a retry without an id which attempts with its key still run, and it follows none of those. A `stat` that ends on the caller's own failed file answers as a new lookup would.

**Cost.** The answer to such a start has a number for each of those attempts.

**Tests.** `retries repeats::a_task_is_no_retry_of_one_that_still_ran_when_it_started` and `a_retry_that_asks_for_its_output_as_that_fails_does_not_find_it`.
