# A retry lost what its task had taken from another task's file

A task closed an SQLite database last, which copied another task's rows out of the journal and removed that. It then failed. Its retry saw the old database and no journal, and got 0.
`cat part >> all; rm part` lost a part in the same way. A tester of ordinary programs found it.

**Cause.** A retry's files go back to their last commit, and its removals stay.

**Fix.** Before a task removes or moves another's file that it has opened for reading, it commits [an interim version](../retrying-a-shared-file.md#versions-behind-a-file) of each file that it has since appended to, or of the database whose journal that is. Only its retry sees that.
From any other file that it has since written, the retry gets `EIO`. The first fix kept those too: the removal of a job's ticket then destroyed the last commit, and showed the retry half an update or a file that it would not overwrite.
It counts as cut short, should `weir salvage --restore` bring it back. Keeping the removed files instead would stall pipelines that remove them to make room.

**Tests.** `tasks going_back::a_retry_finds_what_its_task_took_from_the_files_that_it_removed`, `a_retry_finds_the_rows_that_its_task_moved_out_of_another_tasks_journal`, `a_retry_is_refused_a_large_file_that_has_what_its_task_removed`,
`the_removal_of_a_ticket_passes_no_half_made_file_off_as_committed`.

**Cost.** Each such removal copies those files, and waits for their second copies. The retry gets `EIO` from one that has over 16 MiB, or found no room. A ticket's removal cannot be told from a part's, so it has these costs too.

**Related.** The first fix missed a journal that the failed task had made itself. Reviews of the fixes found three faults that are now fixed: `interim-version-destroys-the-last-commit` (above),
`removing-inputs-takes-quadratic-time` (each removal went through all of the task's outputs) and `retry-loses-consumed-parts-of-a-new-file` (a file that began empty was taken to be written afresh). The fix for `retry-never-succeeds-after-a-ticket-is-removed` [lost data](retry-loses-parts-consumed-into-a-new-archive.md), and was undone.
