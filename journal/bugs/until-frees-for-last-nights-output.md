# Last night's output freed tonight's input

Under `keep = { until }`, a new input was freed unread because a file of the awaited name was left from the night before.

**Cause.** Any committed file at that path counted.

**Fix.** Before a file gets its name, by a create or by a rename of it or of a folder above it, the mount reads what is committed at the awaited path. The file's `outdated` lists that, and the shard ignores it. A file that is growing then still counts, since `cat raw/a > cal/a` opens its output first, unless the new file replaces a committed one, from which that output may be being made.

**Test.** `tasks freeing::an_earlier_output_does_not_free_a_new_input`, `what_is_being_made_from_an_input_does_not_free_its_successor`.

**Cost.** A create under such a rule syncs each directory on the awaited path. A file that is written after the one that it awaits stays until that is written again. A stored field and a log entry are new.

**Open.** If the old input is removed first, the output that is still being made from it frees the new one: `what_is_being_made_from_a_removed_input_does_not_free_its_successor`. The log then
looks as it does for `cat raw/a > cal/a`, whose input must be freed. Give each night its own folder, or write over the input. Left to try: remembering the removal until that output has ended.
