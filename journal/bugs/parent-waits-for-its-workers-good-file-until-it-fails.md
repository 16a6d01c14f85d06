# A parent waits for its worker's good file

**How it showed.** A tester of [the longer hold](pool-with-a-slow-job-commits-half.md) had a worker leave `with open(…)` by a `StopIteration` that it caught. Its parent then read the file. Each waited for the other, and after 10 minutes the file was to fail.

**Cause.** The hold waits for a worker's owner, since nothing shows whether the exception has been passed on to it.

**Fix.** `StopIteration`, `GeneratorExit` and `SystemExit` are passed on to nobody, so the owner is not waited for. The limit ends in a commit.

**Open.** After any other exception that a worker catches outside its `with`, the commit comes only when its owner ends, or after 10 minutes. This is under `"close"`, and outside `weir run`.
A shorter wait lets a failed job's half commit. Catch inside the `with`.

**Test.** `answers unwinding`: `a_parent_reads_the_file_whose_loop_its_worker_has_ended_by_an_exception`, and `a_parent_reads_the_file_that_its_worker_has_kept_after_an_error`, which is expected to fail.
