# An unmounted archive was made anew under its mount point

**How it showed.** Both commands gave 0, and the archive never got the file.

**Cause.** The saver made whatever folder was missing.

**Fix.** The catalog records the target's mount point, and the inodes of the folders that it is in. A missing target is made again only in one of those, and is otherwise
waited for. A marker left by `weir up` was the alternative, but `weir up` must work while the target is read-only.

**Failed attempts.** Never making it again stopped saving for whoever moved `results` away between nights. Forgetting the mount point at each `weir apply` let a bare one pass for its disk.

**Tests.** In `saving targets`: `a_folder_that_has_gone_is_not_made_again`, `a_folder_that_is_removed_or_moved_between_nights_is_made_again` and
`as_root::new_rules_do_not_make_a_bare_mount_point_pass_for_its_disk`.
