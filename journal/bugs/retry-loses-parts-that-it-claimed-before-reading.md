# A retry lost the parts that its task had claimed first

A worker ran `mv in/1 taken/; cat taken/1 >> all` for each part, and failed at the third. Its retry gave 0, and `all` had only that one. So it went if the worker read a part, removed it, and then appended.
A review of [the fix for removed parts](retry-loses-parts-consumed-into-a-new-archive.md) found it.

**Cause.** Only what was written before a removal was kept from going back.

**Fix.** A removal or move of which nothing has yet been made is a *claim*. If the task reads that file, commits nothing, and then claims another from the same folder, all that it wrote in between is shown to its retry as failed.

**Test.** `tasks going_back::a_retry_does_not_lose_the_parts_that_its_task_claimed_before_it_wrote`.

**Cost.** Such a worker's retry gets `EIO` from its log too, until `weir accept`. One that removes each claimed part after its work is not affected.

**Open in 0.8.0.** A task that fails before its second claim loses what came of the first: `a_retry_does_not_lose_the_one_part_that_its_task_had_claimed`. The calls do not tell. A job that claims its one ticket, appends half of its rows
and dies makes the same calls. Its ticket is put back, and its retry must find the file without those rows. Remove each part after its work, or give its result a file with `commit = "close"`.

**Left to try.** With the claim in the log, a retry could be refused unless the ticket is back. That would also refuse one that knows its job in another way.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry gets `EIO`, and `weir salvage` has the part. The test is `retries going_back::a_retry_goes_on_from_what_the_operator_has_accepted`.
