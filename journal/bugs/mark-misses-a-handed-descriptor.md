# An incomplete input marked nothing if it came by a descriptor

**How it showed.** `weir run … 3< img/1` made whole-looking files from an incomplete one. So did standard input, if it was opened through another node's mount, or two processes above `weir run`.

**Cause.** Only standard input was looked at, and only among the handles that `weir run` or its parent had opened on the task's node.

**Fix.** As a task starts, it takes the marks of everything that its `weir run` has open for reading in any of the mounts. Those are found by path, so a file that was removed or replaced since its open is
known only in the old way.

**Test.** `faults short::a_mark_comes_through_any_descriptor_that_a_task_is_handed`.
