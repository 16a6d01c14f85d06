# A folder that another task published by a rename was mixed with its last version

**How it showed.** One task wrote `work/z`, and another ran `mv work/z out`, where the rule is `"exit"`. In a fifth of runs the archive's `out/z` kept files of the version before, and `weir wait --saved` gave 0.

**Cause.** The files commit again when the mover exits, as the mover's. A round that found none of them due took the rename for over. They then counted as another task's, which join the old.

**Fix.** A rename counts as under way for as long as the folder has a file that is owed, growing or not yet saved.

**Tests.** In `saving successors`: `a_folder_that_another_task_publishes_by_a_rename_is_a_new_version`, `a_saved_folder_that_waits_for_its_movers_exit_is_a_new_version`.

**Cost.** Until its files commit, the saver walks such a folder in each round. It does so only if an earlier version is saved there.
