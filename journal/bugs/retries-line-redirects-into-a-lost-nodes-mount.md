# A line from `weir retries` redirected into a lost node's mount

**How it showed.** On one machine, a task ran in its node's mount with `> out`. The node died and was drained. The line went to a live mount, but its `>` and `<` did not, so it could never run. A tester of the operator's commands found it.

**Cause.** Only the directory was moved to a live mount.

**Fix.** All three paths are. A drained node's mount is known only from the task's directory, so a task that ran outside it still gets an error.

**Test.** `retries shared_output::redirections_leave_the_mount_of_a_node_that_has_been_drained`.
