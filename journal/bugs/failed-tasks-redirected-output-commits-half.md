# A failed task's redirected output was committed, half written

A tester of ordinary programs ran `weir run -- cat a missing > out` from `dash` and from Python. The task failed, and a reader got its half file with status 0, even under `"exit"`.

**Cause.** The parent had opened the file, and the program had closed its copy before it exited. [The earlier fix](redirected-output-of-a-dead-task-commits-empty.md) failed only an empty file.

**Fix.** A file whose rule names the task's step fails with any task that has written to it. Any other fails if it has no bytes but those of its one task, unless it is that task's standard error too: a log must still tell why.

**Tests.** `handles outsiders::a_tasks_redirected_output_fails_with_it`, `a_steps_shared_output_fails_with_any_task_that_wrote_to_it`, `a_scripts_output_outlasts_a_task_that_wrote_nothing`.

**Cost.** A failed task's log that takes only its standard output fails too, as it already did under `bash`. `weir salvage` reads it.
