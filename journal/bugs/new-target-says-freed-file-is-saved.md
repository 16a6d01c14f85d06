# A freed file counted as saved in a folder that had never had it

**How it showed.** `weir apply` named another `save_to`. `weir wait --saved` gave 0, and the new folder lacked the files that had been freed. Found by a tester of the operator's commands.

**Cause.** New rules made only files with bytes owed again.

**Fix.** A freed file no longer counts as saved either, so [the wait looks for its copy](wait-saved-takes-old-copy-of-same-size.md). The saver does not fetch it from the old folder: that may be hung, and must not hold up the new one.

**Test.** `saving parked::a_freed_file_does_not_count_as_saved_in_a_folder_that_new_rules_name`.
