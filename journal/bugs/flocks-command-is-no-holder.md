# Outside `weir run`, the command of `flock` did not count as a holder

**How it showed.** In `flock FILE COMMAND`, the command's `stat` lagged, and it overwrote a synced record. If it was killed, it failed the last holder's finished update. A lock also left an inherited descriptor on old bytes, so that an update was lost. Found by independent testing of the clients, and of the core.

**Cause.** Locks and handles belong to tasks, and outside `weir run` each process is a task of its own.

**Fix.** A process is under the locks of the processes above it. A lock also renews their handles on the files that its taker has open, if those were changed under that lock (mount `calls/caller/ancestors.rs`).

**Tests.** `calls locks::the_command_of_an_outside_flock_is_told_the_true_size`, `the_killed_command_of_an_outside_flock_takes_back_no_finished_update` and `a_lock_leaves_no_inherited_handle_on_old_bytes`.

**Cost.** A walk up the caller's ancestors for each lock, and for opens on a node where some lock is held.

**What is left.** An inherited handle stays on the old bytes if the change was made on another node, where nothing shows which lock guarded it. A first fix renewed every inherited handle. Independent testing showed that
any task's lock then ended a shell's `while read` loop over a list that had been appended to, with status 0.

**Reproducers.** `flock-command-outside-a-task-gets-an-old-size.sh`, `flocks-command-is-told-an-old-size.sh`, `killed-flock-command-takes-back-an-update.sh`, `lock-misses-an-inherited-handle.sh` and `lock-leaves-standard-input-on-old-bytes.sh`.

**Later finds, now fixed.** `killed-command-of-flock-takes-the-last-update` has the same cause. `tasks-lock-ends-its-drivers-loop` and `drivers-loop-still-ends-early` came of the first two fixes, and `calls locks::a_tasks_lock_on_another_file_does_not_end_its_drivers_loop` guards them.
