# `down --discard` deleted a result that committed while it ran

**How it showed.** The task and the command both gave 0, and `save_to` lacked the file.

**Cause.** It counted once, and then deleted.

**Fix.** It first has every server hold back commits and renames, for as long as its connection is open. A silent member is waited for until it is retired.

**Cost.** Where rules save anything, no task commits once `weir down` has begun.

**Tests.** `saving discarding::a_discard_drops_no_result_that_a_task_was_told_is_committed`, `saving discarding::nothing_commits_once_a_discard_has_begun_to_count`.
