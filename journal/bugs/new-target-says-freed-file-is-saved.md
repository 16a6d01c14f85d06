# A freed file counted as saved in a folder that had never had it

**How it showed.** `weir apply` named another `save_to`. `weir wait --saved` gave 0, and the new folder lacked the files that had been freed. Found by a tester of the operator's commands.

**Cause.** New rules made only files with bytes owed again.

**Fix.** A freed file no longer counts as saved either, so [the wait looks for its copy](wait-saved-takes-old-copy-of-same-size.md). The saver does not fetch it from the old folder: that may be hung, and must not hold up the new one.

The first fix had the wait give 1 for good for condensed names, which have no checksum, even if the rules only spelt the folder anew or came back to it. So such a file now remembers which folder has its copy.

**Tests.** `saving parked::a_freed_file_does_not_count_as_saved_in_a_folder_that_new_rules_name` and `a_condensed_name_counts_as_saved_again_once_the_rules_name_its_own_folder`.

**Related.** A review found the first fix's fault, as `respelled-save-to-disowns-freed-files`.
