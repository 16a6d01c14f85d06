# An error that a task gets on another node's mount fails none of its outputs

**How it shows.** Several nodes share a host. A task reads a committed file through another node's mount, and that node dies. If the program ignores the error and exits 0, its outputs commit. The same goes for a program that ignores the `EPERM` with which that mount [refuses a change](write-through-another-mount-is-lost-with-status-0.md) or an unfinished file.

**Cause.** Only the task's own node can fail it, and that never hears of the error.

**Options.** Passing each error, mark and fence between the two nodes must hold while either is dead, and a dead mount tells nobody. Refusing all use needs one message, from a live mount.

**Fix.** A task opens, lists and changes nothing in another node's mount. That mount tells the task's own, which fails the task, before the `EPERM` returns. `weir run` refuses to start with a descriptor there.
So no pipeline that works on a healthy cluster depends on another node's mount. The exceptions for committed files and for a shell's descriptors are deleted.

**What is left.** If the other server is dead before the task's first use, the kernel gives the error and no server hears of it. A program that ignores that error still succeeds, though the same task fails whenever that node is up.
Failing every task of the host would break the promise that another node's loss fails nothing. Hiding the other mounts needs a mount namespace, which an ordinary user may not have.

**Tests.** `handles outsiders::a_task_that_ignores_another_mounts_refusal_commits_nothing_more`. `commits declared::a_task_that_ignores_the_error_of_another_nodes_dead_mount_succeeds` shows what is left, and that a plain folder gives the same.
