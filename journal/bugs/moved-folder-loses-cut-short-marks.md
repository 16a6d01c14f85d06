# A file that was cut short passed for whole once its folder had moved

**How it showed.** An accepted file's folder was renamed to a name under `"exit"`. The file lost its mark, in the mount and in `save_to`. Found by the outside check.

**Cause.** It [grows again](renamed-folder-keeps-its-old-rule.md) for the new rule, and did so as for a rewrite, which ends the mark.

**Fix.** That copy keeps the mark, as one does for a file that is renamed alone.

**Test.** `names renames::a_file_that_moves_with_its_folder_stays_cut_short`.
