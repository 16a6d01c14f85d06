# An output frees the next input, if its own task put that there

**Open.** Under `keep = { until = "cal/{1}" }`, a task reads `raw/a`, puts the next input there by `mv` or by `rm` and `cp`, and then writes `cal/a` from the old one. The new input is freed unread, and lost.
A review of [the fix for late outputs](until-frees-for-last-nights-output.md) found it.

**Cause.** A version that the task wrote counts as an edit of its input, unless it began with `O_TRUNC`. `sed -i` makes the same calls as that `mv`, and its result has to be freed.

**To avoid it,** give each input its own name, or use `"until-read"`.

**Left to try.** Count only a change in place as an edit. An input that `sed -i` has replaced would then stay until its output is written again.

**Test.** `tasks freeing::an_output_does_not_free_the_next_input_that_its_own_task_has_moved_in`, which is expected to fail.
