# `weir wait` passed a half-written folder

Reproducers: `wait-ends-during-retry`, `half-written-folder-passes-wait`.

It gave 0 while a retry filled the folder, and after its killed maker was written off or reset.

**Cause.** Only the list of awaited retries remembered that the maker had failed.

**Fix.** The root remembers the last 32,768 failed attempts that no retry has made good, through write-offs and resets, and follows them to a running retry. A repeat that changes the folder logs that it answers for it.

**Test.** `waits paths::a_folders_wait_lasts_while_a_retry_or_a_repeat_fills_it`, `a_failed_tasks_folder_stays_unfinished_until_it_is_written_again`.

**Limit.** An older failure is forgotten, and its folder then passes for whole. To doubt every task as old as a forgotten failure would refuse all the whole folders from that time, and to forget none would let a crashing step fill the root group. Neither was built.
That has no test, since it takes 32,768 failed tasks.

**Ended.** The root group now keeps the highest number that it has forgotten, and no folder whose maker is that old passes for whole until `weir accept`. Stores are not affected. The test is the catalog's `a_folder_as_old_as_a_forgotten_failure_does_not_pass_for_whole`.
