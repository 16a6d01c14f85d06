# Another node's mount told a task that its input was missing

**How it showed.** Several nodes shared a host, and an absolute link led a task into another one's mount. `test -e` and `open` gave `ENOENT` for an input that was yet to come, and `stat` gave half of a growing input's size.
The task's own mount would have waited. A program that took the input for optional exited 0, and its output committed.

**Cause.** Only opens, listings and changes were refused. A missing name never gets as far as an open.

**Fix.** The lookup of any file is refused too, and so is that of a missing name which some step's rules could wait for. The task fails first, as for the other uses. The kernel caches no names, so every path comes that way.
Refusing every lookup would fail a task that is merely started in a folder there, since a shell looks at its working directory.

**Test.** `handles outsiders::another_mount_tells_a_task_neither_half_a_size_nor_that_a_late_input_is_missing`.
