# A pool's job that ended by `sys.exit` committed half

**How it showed.** A tester of real programs had a job leave `with open(…)` by `sys.exit("bad input")`, or by `next` on a short input. The task exited 1, and the half file was committed.

**Cause.** [An earlier fix](parent-waits-for-its-workers-good-file-until-it-fails.md) took `SystemExit` and `StopIteration` to be passed on to nobody. A pool passes them on like any other.

**Fix.** They count as errors if one of the closing thread's Python frames is a pool's.

**Test.** `commits unwinding::a_job_that_fails_in_any_way_commits_nothing`.

**Cost.** A job that ends a loop so, and catches that outside its `with`, has the file commit when the pool's owner ends.
