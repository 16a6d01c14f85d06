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

**What that left.** If all of a task's outputs waited, a night stalled whose outputs are committed by their readers. With only the latest waiting, a look at several unfinished outputs freed the inputs of the others.
An input also stayed for ever if its output was consumed under the running task.

**The second fix.** [Dependencies are declared](../declared-dependencies.md): an output that `until` names needs a rule, so no look commits it. One that still has none commits with its task.

**Tests.** In `keeping until`: `no_look_commits_an_output_with_no_rule_…`, `nor_does_the_end_of_another_…` and `a_loops_file_frees_only_…`.
