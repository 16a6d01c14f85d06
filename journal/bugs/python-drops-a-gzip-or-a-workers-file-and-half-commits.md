# A wrapper's or a worker's dropped file commits half

**How it showed.** A tester of [the hold on dropped files](python-in-the-background-commits-half.md) left `gzip`, `zipfile` and `h5py` files open at an exception, in a task that was started with `&`. They committed half.

**Cause.** A wrapper's finalizer calls `close` on its inner file, which looks like a close that is meant.

**Fix.** The server looks on the closing thread's stack for functions that run only at the end: Python's shutdown, its handling of `sys.exit`, and the C library's `exit`.

A wrapper that is dropped earlier, as in `pickle.dump(x, gzip.open(path, "wb"))`, shows by a finalizer on the stack below a Python function called `close`. A file that a job left open when it raised shows by
a traceback that is being freed in the pool's own function. That one waits for the pool's owner.

**As declared.** Under `"close"`, and outside `weir run`, a failed job's file still commits half if it outlives the job's traceback: it is kept in a global, or in a cycle of references, as `gzip`'s is since Python 3.12.
So it does if the job's exception drops it before there is a traceback, as in `pickle.dump(x, open(path, "wb"))`, or if it is a text `gzip` file that is left open.
Before 3.9 the traceback may outlive the job too. Those were run with the fix above, which misses them. The worker later drops the file or exits 0 with it open, just as it does with a good job's file, and nothing then
says which job opened it. To wait for the owner after every drop would hold back each `open(path, "w").write(…)` in a pool until the night's end. Use `with`, or `"exit"`.

**Test.** `commits unwinding`: `a_file_that_python_drops_on_its_way_out_commits_nothing`, `a_compressed_file_that_python_drops_for_an_exception_commits_nothing`, `a_job_that_fails_in_any_way_commits_nothing`,
and in `commits declared`, `so_is_the_end_of_a_worker…` and `so_is_the_drop_of_a_file…`: `"close"` gives the bytes that a plain folder does, and `"exit"` gives `EIO`.
