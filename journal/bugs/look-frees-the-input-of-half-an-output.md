# A commit that its task had not asked for freed that task's inputs

**Found by** independent testing of the core. All are under `keep = { until = … }`.

| Reproducer | How it showed |
|---|---|
| `look-frees-the-input-of-half-an-output` | A `head` committed the closed header of an output with no rule. Its task's next read got `ENODATA` |
| `peers-end-frees-a-running-tasks-input` | So did the end of another task that appended to that output |
| `failed-task-of-a-loop-frees-its-input` | A shell closed the file of a loop, one of whose tasks had been killed |
| `dash-frees-the-input-of-a-failed-task` | The same with `< INPUT`, which dash opens itself |

**Cause.** A commit took the inputs of every task that had written the file, whatever had become of them.

**Fix.** Where the file has no rule, a running task's inputs are logged once its success stands. So is the date that `any_version` goes by. A store under `"close"` is as before.
A task that has only inherited the file counts at its close if it has succeeded. At first that too was logged afterwards, and independent testing found that a quick consumer had removed the output by then (`consumed-output-never-frees-its-input`).
A shell's open no longer counts once it has become a task's standard input.

**Tests.** In `keeping until`: `an_output_with_no_rule_that_commits_early_…`, `nor_does_one_that_the_end_of_another_…` and `a_loops_file_frees_only_…`. Each failed without the fix.

**Cost.** A task that runs all night, and whose outputs have no rule, frees its inputs one output later.
The inputs stay, and status lists them, if the node is lost just after the success, or if another task has changed the file again by then.
They also stay if the consumer of an output with no rule removes or moves it under its running task. That is kept, since the loss was worse. `open steps::an_output_that_is_consumed_under_its_task_frees_its_input` marks it.

**Still open.** At first all of a task's outputs waited. Independent testing found that a night then stalled whose outputs are committed by their readers (`all-night-task-frees-nothing-until-its-end`).
So only a running task's latest waits, and a look at several unfinished outputs frees the inputs of the others. The two cases make the same calls until it is too late. `open steps::a_look_at_two_unfinished_outputs_frees_neither_input` marks it.
