# A line from `weir retries` emptied a file that several tasks had printed into

**How it showed.** `for i in 1 2 3; do weir run … ; done > table`, in which task 2 fails. Its line ended in `>table`, and so replaced the committed and saved rows of the others. Every status was 0. A tester of the operator's commands found it. It came with [the fix that gave lines their redirections](retries-script-drops-input.md).

**Cause.** Only `O_APPEND` told a shared file from a task's own.

**Fix.** A task that begins past the file's start appends. For one that begins at the start, `weir run` looks whether its caller, or another child of that, has the file open. If so, and the file now has bytes or an earlier line prints there, the line has `--needs stdout`. So it has if the file has failed and others may have printed beside the task, which a review found: that is, unless a shell opened it and waited for the task. It then refuses until the user chooses `>` or `>>`. A wrapper whose command line ends in the task's own, such as `timeout`, is no caller.

**Test.** `retries shared_output`.

**Cost.** Two fields in the log, under format 7. A task that Python's `subprocess` gave a file of its own gets the refusal too, if that file has failed.

**Failed attempt.** Refusing whatever the file held. dash opens a plain `>` in the caller too, so every line from a Makefile was refused.
