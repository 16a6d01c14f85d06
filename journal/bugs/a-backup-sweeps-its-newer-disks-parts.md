# A disk from a backup deletes the parts that its newer disk has in the overflow

**How it shows.** A node of a cluster with `--overflow` starts on a disk from a backup. Its first sweep deletes the parts that the node moved there after the backup was taken. If the newer disk is then put back,
its copies of those files lack these bytes. A file that has no other good copy is lost, and gives `EIO`.

**Cause.** A store deleted each part that had [its disk's number](a-start-on-empty-disks-empties-the-overflow.md) and that its index did not name. A backup has the same number. To it, a newer disk's part looks just like
one that a crash left before the index named it.

**Options.** Only the last was built.

| Rule | What is wrong with it |
|---|---|
| Delete only the parts that this server made, or that its index named at the start | Each crash leaks for good the parts of all that was growing, which may be more than a node holds |
| Take a new number when the bookmarks show an old disk | They tell of the logs and not of the spill, and can be put back with the disk |
| Take a new number at each start, and sweep those that the disk has recorded | A backup that is taken under a running server is the very disk that a crash would have left. No record on it tells the two apart |
| List the parts in the catalog | It needs new entries in the log and a new format |
| Each part lists its generations, and the catalog says when none needs it | A crash's parts take room for as long as their files last |

**Fix.** A server goes by its own knowledge only for the parts that it has made since it started. Any other part stays until each of its generations is deleted, freed, or committed and in the overflow whole.
The shards already answer that for whole files. The disk's number is gone, so the parts of a disk that is lost for good now go with their files too.

A catalog from a backup is another matter. To go back to one is to give up the newer files, and their bytes in the overflow go with them.
So do their bytes in the spill. With 30 newer files in either place, the cluster waited and kept all of them until its bookmarks were deleted.

**Tests.** `faults overflow::spills_from_a_backup_leave_the_newer_ones_parts_until_their_file_is_deleted`, and the store's `overflow::a_disk_from_a_backup_leaves_the_parts_of_the_newer_one`.
