# `weir rm` in a task did not count as that task's removal

**How it showed.** A script removed a saved store with `weir rm -r` and made it again. The archive mixed both versions. A fired directory that was thinned so was listed short, with status 0. Found by a tester of the operator's commands.

**Cause.** The server removes names for the operator, and only the mount keeps track of what a task removes.

**Fix.** In a task, the command runs `rm` in the task's mount.

**Test.** `saving folders::what_a_task_removes_with_weir_rm_leaves_its_products_copy`.

**Cost.** There it is no faster than `rm`.
