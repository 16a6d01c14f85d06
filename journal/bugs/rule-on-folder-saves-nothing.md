# A rule that matched a folder saved nothing in it

**How it showed.** `images/*.ms` copied no file, set the earlier version aside, and `wait --saved` gave 0.

**Cause.** Only a file's own rule could save it.

**Fix.** A name with no rule is saved by the rule of the nearest folder above it that has one.

**Cost.** `images/*` saves subfolders too.

**Tests.** `saving folders::a_rule_that_matches_a_folder_saves_what_is_in_it`.
