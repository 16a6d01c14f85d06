# An output that another removed under its task freed its input

An operator ran `rm -f cal/*` while a task's output there had not committed. The task gave 0, and its `"until-read"` input was freed, so neither was left.

**Found by** independent testing of the core. Reproducer: `output-removed-under-its-task-frees-its-input`.

**Cause.** A task's end passed over every deleted file, as if it were the task's own scratch file.

**Fix.** When a ruled file loses its name before its commit, by a removal or a rename over it, each task of its writer step that writes it notes a missing result, as for [a busy one](busy-output-frees-its-input.md). A task's own removal takes the note away.

**Tests.** `keeping taken::an_output_that_another_takes_away_under_its_task_frees_nothing`, which failed without the fix, and the next, for a task's own drafts.

**Cost.** Such a task keeps its inputs, also if it removed the file itself with `weir rm`. It still succeeds, as on a disk. A file with no rule counts as scratch.
