# A folder's reader and a task of its writer wait for each other

Under `out/**`, a step's first task makes a folder and ends. Its second task polls for a file that the folder's reader is to write. Neither goes on.

**Cause.** The reader [waits for the tasks that ran beside the maker](wait-returns-for-a-half-filled-folder.md), unless the rules lead from their step back to it. Here no rule says that they do.

**Open.** `tasks waits::a_folders_reader_does_not_wait_for_a_task_that_polls_for_its_output` shows it. Give the awaited file a rule that names its writer and its readers, or give the folder a directory rule.
The second task might as well be about to add to the folder, and a reader that did not wait would then take half of it for the whole.
