# A restored backup overwrote a newer result

**Found by** independent testing of the operator's tools: `restored-backup-overwrites-a-newer-result`.

**How it showed.** A backup still owed a file to `save_to`. After the restore, the old version took the place of a newer, confirmed copy, and nothing was set aside.

**Cause.** Only files that the catalog had as saved were doubted after a start. A debt was installed over whatever was there.

**Fix.** A file from before the saver's start, or before its shard was re-formed, overwrites only a copy with its own bytes. Any other is set aside. The archive's clock is not asked.

**Cost.** Nothing shows whether a start was a restore. So a debt that outlives any restart of the saver sets an older version aside too, after reading it. Each round asks one more question of each shard that it saves for.

**What failed.** The first version took the saver's start from the roster, which has the backup's own until the node has joined again. The reproducer showed the fault in one run of two, under load. Until the node has joined, every file now counts as older. The cluster's test does not force that order, so a unit test in `save/doubts.rs` has that rule.

**Tests.** `saving keeping::a_backups_debt_sets_a_newer_copy_aside`.
