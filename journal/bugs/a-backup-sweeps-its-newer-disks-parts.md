# A disk from a backup deletes the parts that its newer disk has in the overflow

**How it shows.** A node of a cluster with `--overflow` starts on a disk from a backup. Its first sweep deletes the parts that the node moved there after the backup was taken. If the newer disk is then put back,
its copies of those files lack these bytes. A file that has no other good copy is lost, and gives `EIO`.

**Cause.** A store deletes each part that has [its disk's number](a-start-on-empty-disks-empties-the-overflow.md) and that its index does not name. A backup has the same number. To it, a newer disk's part looks just like
one that a crash left before the index named it.

**Why it is open.** These rules were reasoned through, and none was built.

| Rule | What is wrong with it |
|---|---|
| Delete only the parts that this server made, or that its index named at the start | Each crash leaks for good the parts of all that was growing, which may be more than a node holds |
| Take a new number when the bookmarks show an old disk | They tell of the logs and not of the spill, and can be put back with the disk. The index has no place for the older number of the parts that it still names |
| List the parts in the catalog | It needs new entries in the log and a new format |

**How to avoid it.** Copy the overflow's `weir-…` folder before starting on a backup, and put that copy back together with the newer disks.

**Test.** The store's `overflow::a_disk_from_a_backup_leaves_the_parts_of_the_newer_one` is marked.
