# An unmounted archive was made anew under its mount point

**How it showed.** Both commands gave 0, and the archive never got the file.

**Cause.** The saver made whatever folder was missing.

**Fix.** The catalog records that a target has been reached, and its mount point. From then on it is waited for. A marker left by `weir up` was the alternative, but `weir up` must work while the target is read-only.

**Cost.** Whoever removes the target of a running cluster must make it again.

**Tests.** `saving targets::a_folder_that_has_gone_is_not_made_again`.
