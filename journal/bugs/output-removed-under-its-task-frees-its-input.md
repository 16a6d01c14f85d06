# An output that another removed under its task freed its input

An operator ran `rm -f cal/*` while a task's output there had not committed. The task gave 0, and its `"until-read"` input was freed, so neither was left.

**Found by** independent testing of the core. Reproducer: `output-removed-under-its-task-frees-its-input`.

**Cause.** A task's end passed over every deleted file, as if it were the task's own scratch file.

**Fix.** When a ruled file loses its name before its commit, by a removal or a rename over it, each task of its writer step that writes it notes a missing result, as for [a busy one](busy-output-frees-its-input.md). A removal by a task of the same step on that node takes the note away.
At first only the task's own did. Independent testing of the fix found that tasks which share a SQLite journal or a lock file under their outputs' rule then kept their inputs for good: `shared-side-file-keeps-inputs-for-good`.

**Tests.** `keeping taken::an_output_that_another_takes_away_under_its_task_frees_nothing`, which failed without the fix, and the next two, for a task's own drafts and its step's side files.

**Cost.** Such a task keeps its inputs, also if it removed the file itself with `weir rm`. It still succeeds, as on a disk. A file with no rule counts as scratch.

**Still open.** The same testing found `taken-output-frees-its-input-by-other-routes`. The input still goes if the output is first moved out of its rule, is emptied, is removed by a task of its own step, or is a shell's `> FILE` that is removed before the task's first print.
A disk gives the same if that comes just after the task's end. To count them all kept inputs for good in plain use, as above. `open steps::an_output_that_is_moved_away_and_removed_under_its_task_frees_nothing` marks the first.
