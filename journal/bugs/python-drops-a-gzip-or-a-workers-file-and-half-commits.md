# A wrapper's or a worker's dropped file commits half

**How it showed.** A tester of [the hold on dropped files](python-in-the-background-commits-half.md) left `gzip`, `zipfile` and `h5py` files open at an exception, in a task that was started with `&`. They committed half.

**Cause.** A wrapper's finalizer calls `close` on its inner file, which looks like a close that is meant.

**Fix.** The server looks on the closing thread's stack for functions that run only at the end: Python's shutdown, its handling of `sys.exit`, and the C library's `exit`.

**Open.** Under `"close"`, and outside `weir run`, two cases still commit half: a wrapper that is dropped while the exception unwinds, as in `pickle.dump(x, gzip.open(path, "wb"))`, and a file that a pool's worker leaves open in a job that raises.
The first makes the same calls as a proper `close`. In the second the worker goes on, and to wait for its owner would hold back every file that a worker drops. Use `with`, or `"exit"`.

**Test.** `answers unwinding`: `a_file_that_python_drops_on_its_way_out_commits_nothing`, and `a_compressed_file_that_python_drops_for_an_exception_commits_nothing`, which is expected to fail.
