# Several nodes were told that the same rename had succeeded

**How it showed.** Workers on three nodes claimed jobs by renaming `todo/N` to `doing/N`, and many jobs had two or three winners. Found by independent testing of the client.

**Cause.** If another node's rename came between the kernel's two lookups, both gave one FUSE inode. Linux takes that for two links to one file, and returns 0 with no request.

**Fix.** A thread that finds the FUSE inode of its last lookup under another name does not get it again, unless it is seen not to be renaming, or this node has moved the file (mount `calls/lookup/renamed.rs`). A file gets a new one, and the log answers the rename. A folder or a pipe gets `ESTALE`, and the kernel looks up both names again.
Independent testing broke two earlier fixes. A new FUSE inode for a folder broke `getcwd` and `flock` in it. A single `ESTALE` was used up by a target that the kernel had cached. To key every FUSE inode by its name would have made each local rename break `getcwd` and shared mappings.

**Tests.** `order renames::of_several_nodes_that_make_one_rename_only_one_is_told_0`. It makes 300 races, since nothing outside the kernel can stop a rename between its lookups.

**Reproducers.** `client/two-nodes-both-win-one-rename.sh`.

**Later finds, now fixed.** `rename-in-a-moved-folder-breaks-getcwd`, `rename-in-a-moved-folder-gives-its-lock-two-holders` and `two-nodes-both-win-a-rename-over-a-file`.
