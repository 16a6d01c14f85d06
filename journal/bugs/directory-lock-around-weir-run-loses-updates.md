# A directory's lock around `weir run` kept no other node out

**Found by** independent testing of the clients: `directory-lock-around-weir-run-loses-updates`.

**How it showed.** `flock DIR weir run … update` ran on two nodes at once. One update was lost, and both gave 0.

**Cause.** Without the library, [such a lock is looked for](directory-flock-has-two-holders.md) when its holder or a descendant uses a name. A descendant in another task did not count.

**Fix.** It counts, whatever its task.

**Cost.** While another task on the node has a directory open, each process's ancestors are read once. Below that opener, each name costs a look in `/proc`.
The task must use the mount that was locked.

**Test.** `calls locks::a_directorys_lock_holds_for_a_task_that_is_started_under_it`.
