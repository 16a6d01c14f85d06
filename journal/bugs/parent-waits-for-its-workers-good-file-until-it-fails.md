# A parent waits for its worker's good file

**How it showed.** A tester of [the longer hold](pool-with-a-slow-job-commits-half.md) had a worker leave `with open(…)` by a `StopIteration` that it caught. Its parent then read the file. Each waited for the other, and after 10 minutes the file was to fail.

**Cause.** The hold waits for a worker's owner, since nothing shows whether the exception has been passed on to it.

**Fix.** The hold ends when the owner, or a process below it outside `weir run`, starts a wait for that file. So it does for a task on the same host that the owner has since started and waits for. It also ends when the file is opened again with `O_TRUNC`, as by a loop of attempts.
`GeneratorExit` does not wait for the owner. Nor do `StopIteration` and `SystemExit`, [except in a pool's job](pool-workers-sys-exit-commits-half.md).

**Cost.** An owner that reads a failed job's file before it raises has committed it, as `"close"` allows.

**Test.** `commits unwinding`: `a_parent_reads_the_file_that_its_worker_has_kept_after_an_error`, `a_parent_reads_the_file_whose_loop_its_worker_has_ended_by_an_exception`, `a_task_that_the_owner_waits_for_reads…`, `a_job_that_ends_well_commits_while_its_pools_owner_runs`.
