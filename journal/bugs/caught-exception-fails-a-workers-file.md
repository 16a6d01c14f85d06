# A caught exception failed a worker's file

**How it showed.** In a review of [the hold after an exception](python-exception-commits-half.md): an exception left a `with` block in a pool's worker, which caught it and meant to keep the file.
`with multiprocessing.Pool()` then ended its workers with `SIGTERM`, and the file failed.

**Cause.** Such a `close` waits for its process, since nothing shows whether the exception will be caught, and any bad end failed the file.

**Fix.** A worker's `SIGTERM` does not count. Its owner is waited for too, and ends badly if the exception reached it.

**Test.** `commits unwinding`: `an_exception_that_a_pools_worker_catches_fails_no_file`, and `a_worker_that_is_terminated_for_its_exception_commits_nothing`.

**Cost.** A program that catches such an exception, and fails for another reason within 10 s, still loses the file.

**Open.** A file that was closed after a caught exception still fails if its process then fails. `open commits::a_file_that_is_closed_for_a_caught_exception_outlasts_a_later_failure` shows that.
