# A retry hangs when it reads its failed attempt's `after` file

**How it showed.** Under `after`, a task wrote `a.dat` and failed before it made `a.done`. Its retry ran `wc -l < a.dat` to see how far it had come, and waited, on either node, with no `EDEADLK`.
`weir why` shows that it waits for the flag, which it would have made next. A review of the fixes to `after` found it.

**Cause.** [The closed file grows on](retry-appends-to-its-failed-attempt-under-after.md) when its task fails. The retry has not written it, so it waits for the commit like any reader.

**Open in 0.8.0.** No fix was tried. Have the task remove the file first, and write it again.

**Test.** `tasks endings::after::a_retry_that_reads_what_its_failed_attempt_left_growing_comes_to_an_end` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The file fails with its task, so the retry gets `EIO` at once. The test is `tasks endings::after::a_retry_gets_an_error_at_once_from_what_its_failed_attempt_had_closed`.
