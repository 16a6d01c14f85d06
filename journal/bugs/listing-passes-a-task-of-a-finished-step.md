# A listing passed over a running task of a step that had succeeded

Nobody ran `weir reset`, and the next night's writer started. A reader's glob gave the files so far, with status 0. So did one beside a scan that was run again after `weir finish`.
0.8.0 waited for such a task. It came with [the rule for listings](../when-a-listing-ends.md), before any release had that.

**Cause.** The listing asked only for the step's state, and a step that has succeeded stays so.

**Fix.** A listing also waits for each running task that started after the success. Another `weir finish` ends that wait.

**Turned down.** Reopening the step would fire the new night's `"exit"` directories when its first task ends. An error for every such listing would stop pipelines that run their steps in turn and never reset.

**What remains.** Before such a task and between two of them, the step has ended by the pipeline file, and a listing gives what is there, as in 0.8.0. Each such task is told to run `weir reset`.

**Test.** `readers listings::a_glob_waits_for_a_task_that_has_started_since_its_step_succeeded`.
