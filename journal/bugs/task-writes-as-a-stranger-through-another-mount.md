# A failed task's file committed, because it was written through another node's mount

**How it showed.** A tester of real programs, on a cluster of one host, had a task of `n1` write under `mnt/n2` and then fail. Under `"exit"`, its half file was committed.

**Cause.** A server knows only its own tasks. It took each process of another's for a task by itself, and the one that wrote had exited 0.

**Fix.** Such a process carries its task's tag, which leads to its `weir run`. All below that now count as one task, which ends as `weir run` does.
It still has no step on that mount: it waits for no missing input there, and `weir run` does not wait for those commits. Refusing it would have broken scripts that name one mount.

**Since.** Such a write is now [refused](write-through-another-mount-is-lost-with-status-0.md).

**Test.** `handles outsiders::a_task_changes_nothing_through_another_mount`.
