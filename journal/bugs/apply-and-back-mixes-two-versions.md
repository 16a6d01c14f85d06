# Going back to a target mixed two versions of a folder

**How it showed.** `weir apply` named a spare target, a store was made anew, and `weir apply` named the first again. The new chunks joined the old, and `weir wait --saved` gave 0.

**Cause.** New rules owed each file again, but did not treat its folder as new there.

**Fix.** They do. A copy with the file's own size and time is no sign of an earlier version, so a folder that has not changed stays as it is. The saver waits until all shards have the same rules.

**Tests.** `saving targets::rules_that_go_back_to_a_folder_mix_no_versions_there`.
