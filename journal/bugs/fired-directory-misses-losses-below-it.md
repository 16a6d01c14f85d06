# A fired directory misses losses in its subfolders

**Found by** independent testing of the pipeline file's rules: `fired-directory-misses-losses-below-it`.

**How it shows.** After a repeat has emptied a subfolder of a fired directory and died, a glob gives only the other files.

**Cause**, from reading the code. A firing speaks for the whole tree, but `will_remove` and `vacancy` look only at the nearest directory.

**Open.** No fix has been tried.

**Test.** `open firing::a_listing_waits_for_files_that_a_failed_repeat_removed_from_a_subfolder`, which is marked as known to fail.
