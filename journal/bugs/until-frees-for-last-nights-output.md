# Last night's output freed tonight's input

Under `keep = { until }`, a new input was freed unread because a file of the awaited name was left from the night before.

**Cause.** Any committed file at that path counted.

**Fix.** Before a file gets its name, by a create or by a rename of it or of a folder above it, the mount reads what is committed at the awaited path. The file's `outdated` lists that, and the shard ignores it. A file that is growing then still counts, since `cat raw/a > cal/a` opens its output first, unless the new file replaces a committed one, from which that output may be being made.
The old file may also be removed or moved away first, even with its folder. So the mount first notes its path in the growing output's `lost_inputs`. So does `weir rm`.

A task may also begin its output only after the new input has come. So it remembers which version of each input it last opened, moved or wrote. Before its output commits or is renamed into place, it marks any other version that is there.

**Test.** `tasks freeing::an_earlier_output_does_not_free_a_new_input`, `what_is_being_made_from_an_input_does_not_free_its_successor`, `what_is_being_made_from_a_removed_input_does_not_free_its_successor`, `an_output_that_has_lost_one_input_frees_its_others`,
`an_output_that_is_begun_late_from_an_old_input_does_not_free_its_successor`, `an_output_of_a_claimed_input_does_not_free_its_successor`, `an_input_that_its_own_task_edits_is_freed`.

**Cost.** A create, removal or rename under such a rule syncs each directory on the awaited path, and an output's commit those on its inputs'. A file that is written after the one that it awaits stays until that is written again. So does one that is written while an output grows that has lost 64 inputs. Two stored fields and two log entries are new.

**Open.** An output whose task never opened the input frees whichever version is there: `an_output_that_another_task_makes_late_from_an_old_input_does_not_free_its_successor`. It makes the same calls as a
flag that rightly frees it, and the old bytes may have come through any number of files, or from outside the mount. Outside `weir run` each process is such a task. A task remembers its last 8,192 inputs at least.
Two renames, of a committed input and of a committed output, may also miss each other within one round trip. Give each night its own folder, or use `until-read`.

**Related.** A tester of the operator's commands found `weir-rm-lets-old-output-free-new-input`. Reviews of the fixes found `renamed-output-of-an-old-input-frees-the-new`, `input-edited-in-place-is-never-freed` and
`output-of-an-old-input-frees-its-own-tasks-new-one`. Those are fixed, but for [an input that the task moves in](output-frees-a-successor-that-its-task-moved-in.md).
