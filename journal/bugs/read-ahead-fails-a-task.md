# A task failed for an error that it never saw

**How it showed.** While both holders of a file were cut off, a task that went on to read all of it was failed.

**Cause.** Every refused READ failed its task. But the kernel drops the error of its own read-ahead, and asks again for each page that the program needs.

**Fix.** A refusal to fill more than one page of the cache fails nothing, and is not kept for `close`. The request for a single page, whose error the program gets, still does.

**Test.** `an_error_that_only_read_ahead_gets_fails_no_task`.

**Cost.** Read-ahead of just one page looks like the program's own request, so its error still fails the task.

**Open.** That needless failure is among the known issues. `open calls::an_error_in_one_page_of_read_ahead_fails_no_task` shows it.
