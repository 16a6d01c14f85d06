# A caught exception fails a worker's file

**Open.** An exception leaves a Python `with` block, and the program catches it and means to keep the file. If the process is killed or exits with an error within 10 s, the file fails.
`with multiprocessing.Pool()` kills its workers when it ends. This is under `"close"`, and outside `weir run`.

**Cause.** Such a `close` [waits for its process](python-exception-commits-half.md), since nothing shows whether the exception will be caught.

**To avoid it,** catch the exception inside the `with`, or call the pool's `close` and `join`.

**Test.** `an_exception_that_a_pools_worker_catches_fails_no_file`, which is expected to fail.
