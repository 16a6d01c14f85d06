# Last night's output freed tonight's input

Under `keep = { until }`, a new input was freed unread because a file of the awaited name was left from the night before.

**Cause.** Any committed file at that path counted.

**Fix.** Before a file gets its name, by a create or by a rename of it or of a folder above it, the mount reads what is committed at the awaited path. The file's `outdated` lists that, and the shard ignores it. A file that is growing then still counts, since `cat raw/a > cal/a` opens its output first, unless the new file replaces a committed one, from which that output may be being made.
The old file may also be removed or moved away first, even with its folder. So the mount first notes its path in the growing output's `lost_inputs`.

**Test.** `tasks freeing::an_earlier_output_does_not_free_a_new_input`, `what_is_being_made_from_an_input_does_not_free_its_successor`, `what_is_being_made_from_a_removed_input_does_not_free_its_successor`, `an_output_that_has_lost_one_input_frees_its_others`.

**Cost.** A create, removal or rename under such a rule syncs each directory on the awaited path. A file that is written after the one that it awaits stays until that is written again. So does one that is written while an output grows that has lost 64 inputs. Two stored fields and two log entries are new.

**Open.** A task may read the old input, and create its output or rename it into place only after the new input has come. That output frees the new one:
`an_output_that_is_begun_late_from_an_old_input_does_not_free_its_successor`. The log does not say what a task has read. Give each night its own folder, or use `until-read`.
Left to try: logging with an output which versions its task has opened.
