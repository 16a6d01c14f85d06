# After a restore from a backup, a copy of the same size and time passes for the file's

**Found by** independent testing of backup and restore.

**How it shows.** `sky.fits` is saved. It has a fixed size, and its task always gives it the observation's time with `touch`. The stopped cluster is backed up, the image is made again with other bytes and saved, and the backup is restored.
`weir wait --saved sky.fits` and `weir down --discard` both give 0, though `save_to` has the undone version, and the discard deletes the mount's. If the images keep their own times, the wait gives 1.

**Cause.** [The look at older files' copies](restored-backup-says-old-version-is-saved.md) does not read one that has the file's size and time (`is_cleared` in node `save/doubts.rs`).

**Open.** No fix has been tried.

**Test.** `saving keeping::a_copy_of_the_same_size_and_time_passes_for_the_backups` shows what is left, and that a plain folder gives the same.
