# Most jobs that resume ended wrong after a retry

Of 96 jobs that mark their parts as done, 68 ended with status 0 and a result that the same crash on a plain folder does not give.

**Cause.** A retry was shown its failed files as they were before, while the marks stayed.

**Fix.** [Nothing is undone](../undoing-nothing-for-a-retry.md) unless the step says `retry = "clean"`.

**Tests.** `retries going_back::a_job_that_resumes_gets_an_error_however_it_marks_its_work`, `a_job_that_resumes_is_right_if_its_files_commit_on_close`.

**Cost.** A step whose retries relied on a clean start must say so.
