# A file whose job caught its exception waits for the pool's owner

**Open.** Under `"close"`, and outside `weir run`, a pool's job leaves `with open(…)` by an exception, such as `StopIteration`, catches it and returns well. Its file commits only when the pool's owner ends,
or [reads it](parent-waits-for-its-workers-good-file-until-it-fails.md). A review of the fix found it.

**Cause.** At the close it looks the same as [a job that dies of that exception](pool-workers-sys-exit-commits-half.md). Either way the worker then drops the exception and goes back for its next job.
Sparing `StopIteration` was tried, and so was [a time limit](pool-with-a-slow-job-commits-half.md). Each let a half file commit, so the wait stays.

**To avoid it,** catch inside the `with`.

**Test.** `commits unwinding::a_job_that_catches_its_exception_commits_while_its_pools_owner_runs`, which is expected to fail.
