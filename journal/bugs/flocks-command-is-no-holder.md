# Outside `weir run`, the command of `flock` did not count as a holder

**How it showed.** In `flock FILE COMMAND`, the command's `stat` lagged, and it overwrote a synced record. If it was killed, it failed the last holder's finished update. A lock also left an inherited descriptor on old bytes, so that an update was lost. Found by independent testing of the clients, and of the core.

**Cause.** Locks and handles belong to tasks, and outside `weir run` each process is a task of its own.

**Fix.** A process is under the locks of the processes above it. A lock also renews their handles on the files that its taker has open, if those were changed under that lock (mount `calls/caller/ancestors.rs`).

**Tests.** `calls locks::the_command_of_an_outside_flock_is_told_the_true_size`, `the_killed_command_of_an_outside_flock_takes_back_no_finished_update` and `a_lock_leaves_no_inherited_handle_on_old_bytes`.

**Cost.** A walk up the caller's ancestors for each lock, and for opens on a node where some lock is held.

**A change on another node.** Nothing shows which lock guarded it, so an inherited handle stayed on the old bytes. So it did after a change by the command of an outside `flock`.
A first fix left every inherited handle behind, and any task's lock then ended a shell's `while read` loop, with status 0. Now such a handle follows its file, as on a disk, if the lock has had another holder since the file was opened.
It is not moved to a failed generation, nor to one that is still being written under no lock. `kcmp` tells an inherited descriptor from the task's own on the same file.
The cost is that its owner sees the new generation too, and that the lock waits while another node writes the file. If other tasks share the file's pages, the handle gets `ESTALE`.
The tests are `calls older::a_lock_shows_an_outsiders_update_through_an_inherited_handle` and `a_drivers_loop_outlasts_another_nodes_append_to_its_list`.

**Reproducers.** `flock-command-outside-a-task-gets-an-old-size.sh`, `flocks-command-is-told-an-old-size.sh`, `killed-flock-command-takes-back-an-update.sh`, `lock-misses-an-inherited-handle.sh` and `lock-leaves-standard-input-on-old-bytes.sh`.

**Later finds, now fixed.** `killed-command-of-flock-takes-the-last-update` has the same cause. `tasks-lock-ends-its-drivers-loop` and `drivers-loop-still-ends-early` came of the first two fixes, and `calls locks::a_tasks_lock_on_another_file_does_not_end_its_drivers_loop` guards them.
