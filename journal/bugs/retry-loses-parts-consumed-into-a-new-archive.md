# A retry lost the parts that its task had put in a new archive

A task added parts to a new HDF5, zip or tar file, removed each, and failed before the last. Its retry found no file, and succeeded with only the parts that were left.
A review of [the fix for removed parts](retry-loses-another-tasks-sqlite-rows.md) found it. A tester of ordinary programs then found the same after `gzip`, whose finished files were hidden from the retry's glob
(`retry-of-gzip-loses-the-files-that-it-had-compressed`), and after a merge by `sort -o`, `zip -m` or a temporary name (`retry-loses-parts-merged-by-a-rewrite`).

**Cause.** A file that began empty was taken to be one that the retry writes again, unless it was opened to append or locked as a database. Three more ways led past the guard: a time that the program had set, a file that rested among hundreds, and a hard link.

**Fix.** The guess is gone. Whatever a task writes between opening another task's file and removing it is either kept for the retry, if it was only appended to, or shown to the retry as failed.
The removal of such a file counts in turn. `weir accept` keeps what survives.

**Tests.** `tasks going_back::a_retry_does_not_start_afresh_a_new_archive_that_has_gathered_removed_parts`, `nothing_that_may_be_made_from_a_removed_file_is_taken_back_silently`,
`an_output_that_rests_among_many_is_not_taken_back_silently_either`, `a_removal_leaves_the_retry_its_clean_start_where_nothing_is_lost`.

**Cost.** One log entry for each such file. A task that reads its ticket, works, removes the ticket and then fails makes the same calls, so its retry [gets `EIO`](retry-gets-eio-for-good.md) where it used to start clean. Lost data is the worse of the two.
