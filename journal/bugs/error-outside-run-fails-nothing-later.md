# A process outside `weir run` committed after an error

**How it showed.** A script skipped an input that gave `EIO`, and its result was committed.

**Cause.** Only the files that it was writing at that moment failed.

**Fix.** The failure sticks to the process, which is the task.

**Test.** `a_process_outside_a_task_commits_nothing_after_an_error`.

**Cost.** A notebook, or a shell's own redirections, can write nothing after such an error. A shell's children can.
