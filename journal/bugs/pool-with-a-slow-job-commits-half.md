# A pool with a slow job committed half a file

**How it showed.** A tester of programs had an exception leave `with open(…)` in one job of a `Pool.map`, while another job took 12 s. The task exited 1, and the half file was committed.

**Cause.** [The hold](python-exception-commits-half.md) ended in a commit after 10 s, and a pool raises only when all its jobs are done.

**Fix.** The hold lasts while the process keeps the exception, as a thread pool's future does, or while the worker's owner runs. It ends in a commit after 10 minutes.
Failing the file then was tried, and [lost good files](parent-waits-for-its-workers-good-file-until-it-fails.md). So a job that takes longer still lets the half commit, as `"close"` allows.

**Test.** `answers unwinding::an_exception_that_a_slow_job_holds_back_commits_nothing`.

**Cost.** A worker that catches such an exception and means to keep the file has it commit only when its owner ends, or after 10 minutes. Catch inside the `with`.
