# A write that came while a rename copied its file was overwritten by that copy

**How it showed.** One task renamed a folder into an `"exit"` rule, so its committed files grew again as copies. Another appended to one meanwhile, and synced. Both got 0, and the append was gone.
With `O_TRUNC`, the file had zeros and old bytes. A tester of ordinary programs found it. A checker of the promises found that the task's own reader then waited for ever, and that an append during `ln` changed only one name.

**Cause.** A generation is shown before it is filled. A first write keeps others out until then, with the file's `starting` lock. Renames and links did not take it.

**Fix.** They take it, and an `open` that finds a growing file waits for it once more.

**Tests.** `names renames::an_append_outlives_the_copy_that_a_folders_rename_makes` and `…_a_files_rename_makes`.

**Cost.** An `open` of such a file on that node waits for the copy.
