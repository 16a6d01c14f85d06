# A folder's reader and a task of its writer wait for each other

Under `out/**`, a step's first task makes a folder and ends. Its second task polls for a file that the folder's reader is to write. Neither goes on.

**Cause.** The reader [waits for the tasks that ran beside the maker](wait-returns-for-a-half-filled-folder.md), unless the rules lead from their step back to it. Here no rule says that they do.

**Fix.** The mount sees the task look for one missing name again and again, and do nothing else. The listing then [goes on without it](../when-a-listing-ends.md). The task might as well be polling for
something else, and be about to add to the folder. So unless a rule gives that name to the reader, the reader fails at its end if the name has not come from it or from another task that was waiting.

**Test.** `tasks waits::a_folders_reader_does_not_wait_for_a_task_that_polls_for_its_output`, and the last two of `answers passing`.

**Cost.** Without a rule for the name, the reader waits for 10 s, or for 10 minutes beside other work. A writer that polls for somebody else's file for that long fails the reader that waits for it.
