# A retry loses the parts that its task had put in a new archive

**Open.** A task adds parts to a new HDF5, zip or tar file, removes each, and fails before the last. Its retry finds no file, and succeeds with only the parts that were left. The others are lost.
A review of [the fix for removed parts](retry-loses-another-tasks-sqlite-rows.md) found it.

**Cause.** A new file is taken to be one that the retry writes again, unless it was opened to append or locked as a database. These programs do neither.

**To avoid it,** remove the parts in a later task.

**Left to try.** Give the retry `EIO` also if its task opened the file to read and write, or opened it again without `O_TRUNC`. An earlier fix gave it for every new file, and so stopped each retry of a job that had removed its ticket.

**Test.** `tasks going_back::a_retry_does_not_start_afresh_a_new_archive_that_has_gathered_removed_parts`, which is expected to fail.
