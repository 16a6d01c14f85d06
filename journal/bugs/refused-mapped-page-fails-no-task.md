# A mapped page that was refused failed no task

**How it showed.** Another node renamed a file that a task had mapped. The kernel's flusher wrote the task's page back, the page was refused, and the task gave 0 without its update. Found by independent testing of the client.

**Cause.** Only `EBUSY` and `ESTALE` failed the mappers. Any other refusal was charged to the thread that brought the page.

**Fix.** Every refusal of a page fails the tasks that may have changed it.

**Tests.** `calls writes::a_page_that_is_refused_to_the_flusher_fails_its_mapper`.

**Reproducers.** `client/refused-mapped-page-fails-no-task.sh`.
