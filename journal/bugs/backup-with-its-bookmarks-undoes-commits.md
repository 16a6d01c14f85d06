# A backup that its bookmarks do not give away can undo commits

**Open.**

**How it shows.** One node is restored from a backup together with its bookmarks, another has missed the same changes, and every node that has them stays away for longer than the timeout. The two serve older files,
and the returning node follows them. A commit in the last moment before a bookmark is written can go the same way, if every disk that has it is lost.

**Cause.** Every byte that the two can read is what it would be had the cluster stopped at the backup, with the third node dead for good. That cluster must come up.

**Tried.** Comparing logs with every node that answers, bookmarks apart from the disk, and [no vote from a disk that is known to be old](old-disk-trusts-a-trailing-bookmark.md). Each narrowed it.
What would close it is to wait for every voter at each start, so that one dead node stops the cluster. The last moment would need a write to the cluster's folder in every commit, so that a hung shared disk stops it.

**Test.** The simulator's `nor_does_a_disk_that_is_restored_with_its_bookmarks`, which is expected to fail.
