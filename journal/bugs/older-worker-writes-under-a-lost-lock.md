# A worker that was older than its parent's lock wrote on after it was lost

Outside `weir run`, a script started a worker, took a lock, and had the worker update a file. After a crash another node took the lock, and the worker wrote over its update with status 0. A pool of workers does the same.

**Cause.** The [inherited mark](restart-frees-a-lock-unknown-to-its-holder.md) had replaced the walk through a caller's parents. But a process inherits only what its parent had when it started.

**Fix.** A caller is refused if it or any living ancestor has an earlier incarnation's mark. The walk stops at the first that has been cleared in this one. A server that is short of descriptors or memory refuses, and looks again at the next call.

**Test.** `handles lost_locks::a_worker_that_was_started_before_its_parents_lock_is_refused`.

**Cost.** At a process's first call in an incarnation, one file of `/proc` and three limits for each ancestor up to one that has used the mount. A holder's unrelated background jobs are refused too, as in 0.8.0.
