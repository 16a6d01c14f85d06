# `weir rm` in a task did not count as that task's removal

**How it showed.** A script removed a saved store with `weir rm -r` and made it again. The archive mixed both versions. A fired directory that was thinned so was listed short, with status 0. Found by a tester of the operator's commands.

**Cause.** The server removes names for the operator, and only the mount keeps track of what a task removes.

**Fix.** In a task, the command removes each name through the task's mount. A first fix ran `rm`, whose listing waited for a directory's rule or met its failed member. So the server gives the names, and removes any that are left.
It also withdrew the copies of the task's own results, which `weir rm` is to leave. The command now has the mount keep those.

**Tests.** `saving folders::what_a_task_removes_with_weir_rm_leaves_its_products_copy`, `a_tasks_own_results_are_saved_though_it_removes_them_with_weir_rm` and `a_listed_reader_can_so_remove_a_folder_that_has_failed_or_not_fired`.

**Cost.** There it is one log entry at a time, and so slower than `rm -r`.

**Related.** A review found the first fix's two faults, as `weir-rm-in-a-task-fails-on-a-failed-member` and `weir-rm-in-a-task-deletes-the-saved-copy`.
