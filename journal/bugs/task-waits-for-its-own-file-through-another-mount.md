# A task waited for its own file, if it used two mounts

On a host with several nodes, a task wrote an `"exit"` file through another node's mount, and read it through its own. It waited for ever. And once it had been given an error through the other mount, its later writes there got `EIO`,
even with `handles_errors`. A review of [the fix that ties such files to their task](task-writes-as-a-stranger-through-another-mount.md) found it.

**Cause.** The file commits when `weir run` ends, and neither server knew that its writer and its reader were one task, or the writer's step.

**Fix.** The other node logs the task's tag with the file, and reads the step from the command line of its `weir run`. The task's own node then shows it, and nobody else, a symbolic link to the other mount.
A call that does not follow links sees the file, with its size so far. To commit the file for its own task instead would have let a failed task's half file through again.

**Since.** Such a write is now [refused](write-through-another-mount-is-lost-with-status-0.md), so the tag in the log and the link are deleted.

**Tests.** `handles outsiders::a_task_changes_nothing_through_another_mount`, `a_step_that_handles_errors_does_so_through_another_mount`.

**Cost.** One log entry for each such file. An `open` of it with `O_NOFOLLOW` through the task's own mount gets an error. Where nodes have mounts of different paths, a task's lookup of a file that a program outside `weir run` is writing costs a round trip.
