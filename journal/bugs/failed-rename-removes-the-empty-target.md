# A rename that failed removed the empty folder that it was to replace

**How it showed.** Two nodes ran `mv -T job DIR`, each onto an empty folder of its own. The loser got `ENOENT`, and its folder was gone. Found by the outside check.

**Cause.** The empty folder is dropped before the rename is logged, so that nothing can be made in it meanwhile.

**Fix.** Both folders are [locked and looked up again](rmdir-succeeds-for-a-folder-that-was-renamed.md) first, so nothing can refuse the rename after that.

**Test.** `answers renames::as_root::a_rename_whose_source_has_gone_leaves_its_empty_target`.
