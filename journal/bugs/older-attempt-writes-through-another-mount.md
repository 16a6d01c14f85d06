# An older attempt overwrote its repeat's result through another node's mount

On a host with several nodes, a run with `--task` stood in another node's mount. Its repeat exited 0, and the older run then replaced that result.

**Cause.** Only a task's own node fences it. To the other nodes of its host it is a guest, with no attempt. A clean retry was not told what it had removed there, either.

**Options.** Telling the other mounts of the fence leaves the cases in which the task's own node is paused or dead. Refusing has none.

**Fix.** A run with `--task` gets `EPERM` when it would start a version, change a name or alter a committed file through another node's mount, as under `weir work`.

**Test.** `retries fencing::an_older_attempt_changes_nothing_through_another_nodes_mount`.

**Cost.** Such a script must use `WEIR_MOUNT`. A cluster with one node on each host is not affected.
