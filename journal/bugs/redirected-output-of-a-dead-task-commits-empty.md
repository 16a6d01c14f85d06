# The redirected output of a dead task was committed, empty

**How it showed.** A tester of real programs ran `weir run … -- prog > out` from `dash`, and from Python. The program was killed before its first write, and a reader got an empty file with status 0.

**Cause.** Those open the file in the parent, where `bash` opens it in the process that becomes `weir run`. A process that has only inherited a descriptor was judged only if its copy was the last.

**Fix.** `weir run` marks its standard output with an `ioctl`. If it then ends badly, and a process that is still running makes the last close, the file fails, provided that it is empty and no other task has had that handle.
A script's own output is so not failed by a task that wrote nothing to it. The first fix asked only that nothing had been written since, and a review of it showed a loop of `grep`s failing its output when the last found nothing.

**Test.** `handles outsiders::a_tasks_redirected_output_fails_with_it` and `a_scripts_output_outlasts_a_task_that_wrote_nothing`.

**Related.** The review's case was `silent-last-task-fails-its-scripts-output`.
