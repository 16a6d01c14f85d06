# A pool that ended well failed its last files

**How it showed.** A tester of [the hold on dropped files](python-in-the-background-commits-half.md) ran `pickle.dump(x, open(path, "wb"))` in a `multiprocessing.Pool`. In half of the runs the last files failed.

**Cause.** The pool's `SIGTERM` came before the worker had been seen to go on.

**Fix.** A worker's `SIGTERM` fails no file that it has closed.

**Test.** `commits unwinding::a_file_that_a_pools_worker_drops_commits_though_the_worker_is_terminated`.
