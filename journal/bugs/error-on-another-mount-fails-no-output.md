# An error that a task gets on another node's mount fails none of its outputs

**How it shows.** Several nodes share a host. A task reads a committed file through another node's mount, and that node dies. If the program ignores the error and exits 0, its outputs commit. The same goes for a program that ignores the `EPERM` with which that mount [refuses a change](write-through-another-mount-is-lost-with-status-0.md) or an unfinished file.

**Cause.** Only the task's own node can fail it, and that never hears of the error.

**Open.** Refusing every open there would end it, but also every read of a committed file through an absolute symbolic link. Use `$WEIR_MOUNT`.

**Test.** `answers declared::a_task_fails_if_a_read_through_another_nodes_mount_has_failed`, which is expected to fail.
