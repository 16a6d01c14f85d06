# Files that moved with their folder kept their old rule

**How it showed.** A failed task's file, moved with its folder to an `"exit"` name, read whole.

**Cause.** Only growing files were given the new rule.

**Fix.** Before the folder moves, each committed file that has not met its new rule grows again, as it would if it were renamed alone. To refuse with `EXDEV` would break `os.rename`, so only an unmet `bytes` rule does that.
If the rename is refused, [they commit again](refused-folder-rename-fails-its-committed-files.md).

**Test.** `a_file_that_moves_with_its_folder_must_meet_its_new_rule`, `a_folders_rename_that_is_refused_leaves_its_files_committed`.

**Cost.** Such a rename lists the tree, and copies those files.
