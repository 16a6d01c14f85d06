# A retry is not shown a folder's touch whose cause stays

**Open in 0.8.0.** A task with a growing log commits `cal/f` under `"close"`, runs `touch cal`, and fails. Its retry finds the new file, so it skips both. It sees the folder's old time, and `make` leaves a stale result with status 0.
A review of [the fix that takes such a time back](retry-of-make-trusts-a-folders-time.md) found it. That fix stays, since without it the usual rule, whose files go back with their task, gives a stale result.

**Cause.** Nothing says which files a touch speaks for, so it goes back if any file of its task was growing.

**Left to try.** Counting only the files below that folder. That would miss a folder that is the stamp for files elsewhere.

**Test.** `tasks folder_times::a_retry_sees_a_folders_touch_that_spoke_for_a_committed_file` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The time stays. The test is `tasks folder_times::a_retry_sees_a_folders_touch_that_spoke_for_a_committed_file`.
