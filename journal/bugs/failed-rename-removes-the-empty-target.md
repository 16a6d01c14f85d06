# A rename that failed removed the empty folder that it was to replace

**How it showed.** Two nodes ran `mv -T job DIR`, each onto an empty folder of its own. The loser got `ENOENT`, and its folder was gone. Found by the outside check.
So it was if the renamer's node died in the call. And with no fault, a node that listed the target meanwhile found it missing for a moment.

**Cause.** The empty folder was dropped before the rename was logged, so that nothing could be made in it meanwhile. Whoever met it then took that for half an `rmdir`, and removed its name.

**Fix.** Both folders are [locked and looked up again](rmdir-succeeds-for-a-folder-that-was-renamed.md). The empty one is then frozen, and is dropped or thawed once the rename has its answer.
If the renamer is retired first, that folder's leader asks the source's shard whether the rename can still happen, and the target's whether it has.
A freeze that merely lapsed would let programs that stand in the replaced folder make files that no name leads to.

A review of the fix found that `weir down` could hold a rename between those steps. A slow node's rename into the frozen folder then kept it waiting for 15 s. The steps now pass that hold together.

**Tests.** In `names renames`: `a_node_that_dies_in_a_rename_leaves_its_empty_target_or_replaces_it`, `a_folder_that_is_being_replaced_is_never_missing` and `a_rename_whose_source_has_gone_leaves_its_empty_target`.
In weir-node: `a_dead_nodes_rename_onto_an_empty_directory_has_happened_or_has_not` and `a_rename_that_is_held_leaves_its_empty_target_open_to_other_nodes`.

**Cost.** One more log entry for such a rename, and log format 8. If its node goes silent, a new name in the empty folder waits until that node is retired. A shard that is re-formed in the middle still drops the folder.
