# An output that another removed under its task freed its input

An operator ran `rm -f cal/*` while a task's output there had not committed. The task gave 0, and its `"until-read"` input was freed, so neither was left.

**Found by** independent testing of the core. Reproducer: `output-removed-under-its-task-frees-its-input`.

**Cause.** A task's end passed over every deleted file, as if it were the task's own scratch file.

**Fix.** When a ruled file loses its name before its commit, by a removal or a rename over it, each task of its writer step that writes it notes a missing result, as for [a busy one](busy-output-frees-its-input.md). A removal by a task of the same step on that node takes the note away.
At first only the task's own did. Independent testing of the fix found that tasks which share a SQLite journal or a lock file under their outputs' rule then kept their inputs for good: `shared-side-file-keeps-inputs-for-good`.

**Tests.** `keeping taken::an_output_that_another_takes_away_under_its_task_frees_nothing`, which failed without the fix, and the next two, for a task's own drafts and its step's side files.

**Cost.** Such a task keeps its inputs, also if it removed the file itself with `weir rm`. It still succeeds, as on a disk. A file with no rule counts as scratch.

**More routes** came from the same testing: `taken-output-frees-its-input-by-other-routes`. Their tests are the two `keeping taken::nor_does_one_…`, which failed without the fixes.

| Route | Fix |
|---|---|
| The output was moved out of its rule, and then removed | A file that another has moved stays its task's output |
| A shell's `> FILE` was removed before the task's first print | That print notes the missing result |
| Another task emptied it | That counts as a removal, and under `until` too |
| A task of its own step removed or emptied it | That counts if the task has no other output. So does any emptying under a rule with no `writer` |

They cost the inputs of a task whose only file is one that its step shares and rewrites. Those stayed already if the task had ended by then.

**Left open in 0.11.0.** A task with another output frees its inputs though its own step has taken one. That file gets the same calls as a shared journal, and to count it kept inputs for good in plain use, as above.
A disk gives the same if the removal comes just after the task's end. `open steps::one_of_two_outputs_that_its_own_step_removes_keeps_the_input` marks it.

**Ended in 0.12.0.** A removal by the task's own step now counts like any other: see [freeing on evidence](../freeing-on-evidence.md). The test is `keeping evidence::one_of_two_outputs_that_its_own_step_removes_keeps_the_input`.
