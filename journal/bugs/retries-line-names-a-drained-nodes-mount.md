# A retry's line named a drained node's mount

**Found by** independent testing of the operator's tools: `retries-line-names-a-drained-nodes-mount`.

**How it showed.** A worker's match was given up, and its node was drained. The line from `weir retries` still had that node's mount where `{}` had been. It could never succeed, or did so on no input if its command ignored the error.

**Cause.** Only the task's directory and streams were moved to a live mount.

**Fix.** So are the command's words, and the line names that node. A task with no `--task` is known by its command line, so its line refuses.

**Cost.** None.

**Limit.** The cluster's folder forgets a drained node's mount. It is known if the task stood in it, or if it was beside the others under its node's name, where `weir up` puts it.

**Test.** `retries lines::a_line_does_not_name_the_mount_of_a_node_that_has_been_drained`.
