# Several nodes were told that the same rename had succeeded

**How it showed.** Workers on three nodes claimed jobs by renaming `todo/N` to `doing/N`, and many jobs had two or three winners. Found by independent testing of the client.

**Cause.** If another node's rename came between the kernel's two lookups, both gave one FUSE inode. Linux takes that for two links to one file, and returns 0 with no request.

**Fix.** A thread that finds the file of its last lookup under another name gets `ESTALE`, unless it is seen not to be renaming, or this node has moved the file (mount `calls/lookup/renamed.rs`). The kernel then looks up both names again.
A first fix gave the target a new FUSE inode, and did not ask who had moved it. Independent testing showed that this broke `getcwd` and `flock` in a folder that had just been moved. To key every FUSE inode by its name would have made each local rename break `getcwd` and shared mappings.

**Tests.** `order renames::of_several_nodes_that_make_one_rename_only_one_is_told_0`. It makes 200 races, since nothing outside the kernel can stop a rename between its lookups.

**Reproducers.** `client/two-nodes-both-win-one-rename.sh`.
