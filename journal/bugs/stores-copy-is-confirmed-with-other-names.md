# A store's copy was confirmed with names too many or too few

**Found by** independent testing of the operator's tools: `weir-rm-leaves-a-folder-in-its-stores-copy`, `folder-moved-out-of-a-store-stays-in-its-copy`, `restored-backup-confirms-a-mixed-store`, `upgrade-confirms-a-store-with-removed-chunks`, `wait-saved-takes-an-old-link-for-a-failed-tasks`, `crash-leaves-a-link-out-of-its-stores-copy`, `removed-growing-file-leaves-its-forerunner-in-the-copy`, `weir-rm-beside-a-writer-leaves-names-in-the-copy`. Testing of old bugs by new routes found `restore-leaves-a-name-in-its-stores-copy` and `clean-retry-leaves-names-in-its-stores-copy`.

**How it showed.** `weir wait --saved` gave 0 for a copy that still had a removed chunk, link or folder, or that lacked a chunk or a link.

**Cause.** The wait trusted the debts. One was ranked too early, was never made, or was lost with a node, an upgrade or a backup.

**Fix.** The wait [compares the copy with the store](../proving-a-save.md). It has names too many set aside and links made, and gives an error for a missing file.

**Cost.** One `stat` in the archive for each name of each store that is waited for. Until a wait or `weir down`, the copy can still have such a name.

**Tests.** `saving proofs::a_wait_mends_the_names_in_a_stores_copy` and `a_stores_copy_that_lacks_a_file_is_not_confirmed`.
