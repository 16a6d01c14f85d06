# A retry gets `EIO` for good from a file that it shared

**After a rename.** A task renamed its file over another task's growing one, and failed. Every retry got `EIO`, in case it had built on that task's bytes. Only a task under a lock can have read
those. So any other starts clean, and one under a lock has the displaced file committed first where its rule allows, and starts from that.
Test: `tasks retries::a_retry_starts_clean_after_a_rename_over_another_tasks_growing_file`.

**After an append.** Task b appends to a's growing log under `"exit"` and exits 0, and a then fails. b's success is [provisional](succeeded-task-loses-its-file.md), so it is taken back, and
`weir retries` lists both.

**Open.** Their retries still get `EIO` until the file is accepted or truncated: `tasks retries::a_retry_can_append_to_a_log_that_a_successful_task_shared`. No version holds b's bytes without a's,
and b's scheduler has been told 0. [The options](../retrying-a-shared-file.md) each break a promise. Left to try: where every writer only appended and none read, building a version from the
successful tasks' ranges.
