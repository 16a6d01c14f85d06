# After a restore from a backup, a later version's copy passed for the restored file's

**How it showed.** A stopped cluster was backed up, rewrote a saved file, and was restored. `weir wait --saved` and `weir down --discard` gave 0, though `save_to` had the later version. A tester of the operator's commands found it.

**Cause.** Copies were [looked at](restored-catalog-says-old-version-is-saved.md) only after a re-forming, and never by a discard. A restore of all disks needs none, and need leave no sign.

**Fix.** The wait looks at the copy of each file that is older than its server's membership, and so does a discard. One with the file's size and time is not read.

**Test.** `saving faults::a_cluster_that_is_restored_from_a_backup_does_not_take_a_later_version_for_its_own`.

**Cost.** After a restart, each wait costs a `stat` for each older file that it names, and gives 1 if somebody has changed that copy.
