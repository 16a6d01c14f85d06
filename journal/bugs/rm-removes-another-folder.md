# `weir rm` removed a folder of the same name elsewhere

**How it showed.** After its node restarted, a shell in `scratch/` ran `weir rm -r cal`, and the top's `cal/` went.

**Cause.** When `getcwd` failed, a relative path was taken from the top of the mount.

**Fix.** That is an error for every command. `rm` also refuses when the current directory's name has passed to another directory, which the kernel does not know after a rename on another node.

**Test.** `commands`: `rm_removes_nothing_from_a_current_directory_that_is_gone`, `rm_removes_nothing_from_the_folder_that_took_the_current_ones_name`.

**The same kind.** In another cluster's mount, or a bind mount, a relative path was taken from the top as well. `weir rm` refuses it there: `rm_removes_nothing_from_within_another_clusters_mount`.
