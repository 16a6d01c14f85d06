# casacore's copy of an open table hangs outside `weir run`

**Found by** independent testing with real programs: `casacore-deep-copy-hangs-outside-a-task`.

**How it shows.** Outside `weir run`, python-casacore makes a table in the mount and calls `table.copy("U", deep=True)` before closing it. It was still waiting after 30 s, with no `EDEADLK`.
`weir status` says that a program waits for the commit of `T/table.lock`. In a task, the copy ends at once.

**Cause.** casacore starts a child process to copy the folder, and waits for it. Outside `weir run` each process is a task of its own, so the child waits for the commit of a file that its parent has open. The circle through the parent's `wait4` is not broken.

**Open.** It has not been fixed.

**Test.** `open calls::a_child_copies_a_file_that_its_parent_has_open_outside_a_task`, which is marked as known to fail.
