# A retry loses the work whose tickets its task removed unread

`for t in $(ls q); do cat d$t >> all; rm q/$t; done` was killed after two tickets. Its retry gave 0, and `all` had only the third. A tester of ordinary programs found it.

**Cause.** Only the removal of a file that has bytes, and that the task has opened, [keeps its work from going back](retry-loses-parts-consumed-into-a-new-archive.md).

**Open in 0.8.0.** The work is lost if the ticket is empty, a link or never opened, or if the task marks it done with `mkdir`: `a_retry_does_not_lose_the_work_whose_tickets_its_task_removed_unread` in 0.8.0.
A task that appends its rows and clears away old files or a lock file makes the same calls, and its retry must start without those rows. No rule serves both. To give both `EIO` would end the clean start of every task that tidies up.

**Failed attempt.** Counting a link that the task had looked up or followed as opened. A review showed that a task which appends a row and then points `latest` elsewhere makes those calls too.
Its retry doubled the row, and `weir salvage --restore` no longer had the last commit: `a_retry_starts_clean_after_its_task_has_repointed_a_link`.

**To avoid it,** give each ticket some bytes and read it, or give each result a file with `commit = "close"`.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry gets `EIO`. Under `"close"` it is right. The test is `retries going_back::a_job_that_resumes_gets_an_error_however_it_marks_its_work`.
