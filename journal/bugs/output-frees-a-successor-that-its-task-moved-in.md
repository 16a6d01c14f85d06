# An output freed the next input, if its own task had put that there

Under `keep = { until = "cal/{1}" }`, a task read `raw/a`, put the next input there by `mv` or by `rm` and `cp`, and then wrote `cal/a` from the old one. The new input was freed unread, and lost.
A review of [the fix for late outputs](until-frees-for-last-nights-output.md) found it.

**Cause.** Any version that the task wrote counted as an edit of its input, unless it began with `O_TRUNC`.

**Fix.** Only two things count now. One is a change in place of the version that it opened. The other is a file from `mkstemp` that one process makes beside the input while it has that open, as `sed -i` does.
To count only the first would keep for good every input that `sed -i` has flagged, which a review had already reported as `input-edited-in-place-is-never-freed`.
A program that writes its next input in just one of those ways cannot be told from an editor.

**Tests.** `tasks freeing::an_output_does_not_free_the_next_input_that_its_own_task_has_moved_in`, `an_input_that_its_own_task_edits_is_freed`.

**Cost.** An input that its task replaces in any other way, and does not open again, stays until its output is written again.
