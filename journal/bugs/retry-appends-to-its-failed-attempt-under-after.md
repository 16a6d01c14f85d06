# A retry appended to its failed attempt's file

**How it showed.** Under `after` or `closes`, a task appended a record and failed. Its retry appended all three, and the file committed with four. A tester of the core found it.

**Cause.** Under those rules a closed file grows on when its task fails, since others may still meet the rule. Only an open that truncated began it again.

**Fix.** If only failed tasks have written the file, a retry's append fails it and gets `EIO`. The next retry starts clean.

**Test.** `tasks endings::after::a_retry_does_not_append_to_what_its_failed_attempt_left_growing`.

**Cost.** One more retry for each such file, also where the first would have been right.

**Failed attempt.** Any retry that opened the file for writing failed it, and went on from the version before. A review broke that twice.
`test -e f || echo head > f; …; echo row >> f` had seen the file, and so committed it without its head. And a successful task lost its slice of a shared file: `a_retry_writes_its_slice_again_beside_another_tasks`.

**Open in 0.8.0.** If a successful or running task has written the file too, the retry's records follow the failed attempt's, as on a disk: `a_retry_does_not_append_twice_to_a_file_that_a_successful_task_shares` in 0.8.0.
To refuse it loses the other task's bytes. Give each task its own file.
They also follow if the retry has first opened the file to write in another way, as `touch` does: `a_retry_does_not_append_twice_to_a_file_that_it_has_touched`. A review found that. Left to try: not counting the caller's own task.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). A disk doubles them too. The file fails with its task, and the append gets `EIO`. The test is `tasks endings::after::a_file_fails_with_any_task_that_wrote_it_and_so_do_the_others`.
