# A folder's reader and a task of its writer wait for each other

Under `out/**`, a step's first task makes a folder and ends. Its second task polls for a file that the folder's reader is to write. Neither goes on.

**Cause.** The reader [waits for the tasks that ran beside the maker](wait-returns-for-a-half-filled-folder.md), unless the rules lead from their step back to it. Here no rule says that they do.

**Fix.** The mount sees the task look for one missing name again and again, and do nothing else. The listing then [goes on without it](../when-a-listing-ends.md). The task might as well be polling for
something else, and be about to add to the folder. So the reader fails unless it, or another reader that was waiting, makes that name before more inputs come.

A review of the first fix got a part of the inputs in three ways. A writer that looked for the name between its writes counted as polling, a writer's own background job could make the name, and a pass outlasted the name's removal.

**Cost.** The reader waits for 10 s, or for 10 minutes if something else may bring the name. A writer that polls for somebody else's file for that long fails the reader that waits for it.

**Related.** The review's three ways were `listing-passes-a-busy-writer-that-looks-for-feedback`, `listing-is-excused-by-the-writers-own-flag` and `listing-reuses-an-old-pass`. A second review found three more, also fixed:
`listing-passes-a-writer-that-fills-a-sized-file` (only growth counted as work), `listing-passes-a-writer-whose-other-thread-waits` (one thread stood for the task) and `listing-is-excused-by-a-mkdir-above-the-flag` (a folder stood for the polled name).

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is back, unless the folder has a directory rule or the reader polls.

**Test.** `readers loops`.
