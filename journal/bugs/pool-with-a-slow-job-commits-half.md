# A pool with a slow job committed half a file

**How it showed.** A tester of programs had an exception leave `with open(…)` in one job of a `Pool.map`, while another job took 12 s. The task exited 1, and the half file was committed.

**Cause.** [The hold](python-exception-commits-half.md) ended in a commit after 10 s, and a pool raises only when all its jobs are done.

**Fix.** The hold lasts while the process keeps the exception, as a thread pool's future does, or while the worker's owner runs. No timer ends it. A limit of 10 minutes was tried both ways: a commit then let a longer
job's half through, and a failure [lost good files](parent-waits-for-its-workers-good-file-until-it-fails.md). The program ends it, by writing the file afresh or by waiting to read it.

**Test.** `commits unwinding`: `an_exception_that_a_slow_job_holds_back_commits_nothing`, and `no_timer_commits_a_failed_jobs_file`, which takes 11 minutes and so runs only on request.

**Cost.** A worker that catches such an exception and means to keep the file has it commit only when its owner ends. An owner that waits for a reader of that file which it started earlier, or on another host, waits for ever, and `weir why` says what holds it. Catch inside the `with`.
