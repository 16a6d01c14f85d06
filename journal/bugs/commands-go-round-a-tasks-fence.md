# `weir rm` and `weir expect` went round their task's fence

**How it showed.** A lost task's `weir rm -r` deleted its retry's result. A replaced task's `weir expect` fired its repeat's scan short. A listed reader's `weir rm -r` deleted a late member that it had never seen. Found by independent testing of earlier fixes.

**Cause.** Commands did not say who ran them, so the server took each for the operator's. In a task, `weir rm` dropped the mount's refusals, and had the server remove what was left.

**Fix.** In a task, `weir rm` stops at the mount's first refusal. Each change that a command asks for goes to the task's own node with the command's process id, and passes the task's gate there like a file call (admin `own_task.rs`, mount `commands/for_task.rs`). That covers `rm`, `expect`, `finish`, `reset`, `apply`, `accept` and `salvage --restore`. The task is known by its tag, so clearing the environment does not hide it.

**Tests.** `order commands`.

**Cost.** In a task, these commands fail while its node is down. They use a new message at level 12. At level 11 the command asks its mount first, so a task that is fenced between that look and the change still gets through.

**Reproducers.** `again/weir-rm-deletes-files-that-its-reader-cannot-see.sh`, `again/lost-tasks-weir-rm-deletes-its-retrys-result.sh` and `again/replaced-task-fires-its-repeats-scan.sh`.
