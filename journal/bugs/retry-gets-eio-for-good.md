# A retry gets `EIO` for good from a file that it shared

**After a rename.** A task renamed its file over another task's growing one, and failed. Every retry got `EIO`, since the last committed version lacks that task's bytes.
A closed file with no rule now commits before the rename, and the retry starts from that.
Test: `tasks retries::a_retry_starts_clean_after_a_rename_over_another_tasks_growing_file`.

**Open.** A displaced file that has a rule, or is still open, cannot commit, and the retry gets `EIO` until it truncates or replaces the name (the same test). Letting it go back to the version before both was tried:
the other task had then been given 0 for bytes that the retry did not find. Left to try: keeping the displaced file among the name's versions, and committing it there when its task exits 0.

**After an append.** Task b appends to a's growing log under `"exit"` and exits 0, and a then fails. b's success is [provisional](succeeded-task-loses-its-file.md), so it is taken back, and
`weir retries` lists both.

**Open.** Their retries still get `EIO` until the file is accepted or truncated: `tasks retries::a_retry_can_append_to_a_log_that_a_successful_task_shared`. No version holds b's bytes without a's,
and b's scheduler has been told 0. [The options](../retrying-a-shared-file.md) each break a promise. Left to try: where every writer only appended and none read, building a version from the
successful tasks' ranges.
