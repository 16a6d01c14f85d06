# A renamed folder passed for fired under its new rule

A fired folder was renamed to a path whose rule wants more files. `weir wait` gave 0 for it, and a directory that was to fire after it did. A tester of the promises found it.

**Cause.** A folder has its new name before it is told its new path, and only that undoes the firing.

**Fix.** A firing counts only under the path that was asked about. A wait that meets another path finishes the rename, and looks again.

**Test.** `tasks firing::a_fired_folder_that_is_renamed_has_not_fired_under_its_new_rule`.
