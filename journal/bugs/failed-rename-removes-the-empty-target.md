# A rename that failed removed the empty folder that it was to replace

**How it showed.** Two nodes ran `mv -T job DIR`, each onto an empty folder of its own. The loser got `ENOENT`, and its folder was gone. Found by the outside check.

**Cause.** The empty folder is dropped before the rename is logged, so that nothing can be made in it meanwhile.

**Fix.** Both folders are [locked and looked up again](rmdir-succeeds-for-a-folder-that-was-renamed.md) first, so nothing can refuse the rename after that.

**Test.** `answers renames::as_root::a_rename_whose_source_has_gone_leaves_its_empty_target`.

**Open.** If the renamer's node dies between the two log entries, the source stays and the empty folder is gone. No file is lost, and the same rename then succeeds.
The other order was worked out and not built: seal the empty folder, log the rename, and then drop it. After a death, a seal that lapsed would let programs that stand in the replaced folder make files that no name leads to.
To be safe it needs a leader to settle each seal with the other shard, as it does a transfer. Test: `answers renames::a_node_that_dies_in_a_rename_leaves_its_empty_target_or_replaces_it`, which is expected to fail.
