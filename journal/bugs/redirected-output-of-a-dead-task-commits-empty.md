# The redirected output of a dead task was committed, empty

**How it showed.** A tester of real programs ran `weir run … -- prog > out` from `dash`, and from Python. The program was killed before its first write, and a reader got an empty file with status 0.

**Cause.** Those open the file in the parent, where `bash` opens it in the process that becomes `weir run`. A process that has only inherited a descriptor was judged only if its copy was the last.

**Fix.** `weir run` marks its standard output with an `ioctl`. If it then ends badly, and a process that is still running makes the last close with nothing written since, the file fails.
A script's own output is not failed by a task that wrote nothing to it: the script either writes on, or has it open until its own end, and is judged by that.

**Test.** `handles outsiders::a_tasks_redirected_output_fails_with_it` and `a_scripts_output_outlasts_a_task_that_wrote_nothing`.
