# A task waits for its own file, if it uses two mounts

**Open.** On a host with several nodes, a task writes an `"exit"` file through another node's mount, and reads it through its own. It waits for ever. And once it has been given an error through the other mount, its later writes there get `EIO`,
even with `handles_errors`. Use `WEIR_MOUNT` alone.

**Cause.** A review of [the fix that ties such files to their task](task-writes-as-a-stranger-through-another-mount.md) found it, and the last release is right. The file now commits when `weir run` ends, and neither server knows that its writer and its reader are one task, or the writer's step.

That fix was kept, since without it a reader gets a failed task's half file with status 0. Left to try: having `weir run` register its task with each of its host's nodes.

**Test.** `handles outsiders::a_task_reads_what_it_has_written_through_another_mount`.
