# `fsync` did not put a file on disk

Also: `synced-file-is-lost-when-all-servers-die`.

**How it showed.** A crash of every server lost a file that had been synced after its commit, or just before it.

**Cause.** An `fsync` of a committed file did nothing, and one before the commit only hurried the background write.

**Fix.** The first waits for a holder's disk. After the second, the commit does. Neither goes beyond `--spill`. A link to a synced file counts as synced, since the first name may be removed next.
A first version asked one holder only. The check of the promises wiped its disk and crashed every node within the minute, which lost two synced files. The other holder now follows at once, unawaited.
It also missed an `fsync` that came while the commit was under way, which under a `bytes` rule is nearly every last one. That now waits for the commit, and then for a disk. And an `fsync` now reaches the file's other names, also through a handle that may write and has not.

**Tests.** `copies on_disk::a_committed_file_that_is_synced_goes_to_disk` and `a_file_that_was_synced_is_on_disk_once_it_is_committed`; `a_link_to_a_synced_file_that_has_not_committed_goes_to_disk`, `a_synced_file_goes_to_both_holders_disks`, `a_file_that_is_synced_while_it_commits_goes_to_disk` and `a_sync_reaches_the_other_names_of_a_file`.

**Cost.** The commit of a synced file waits for its write and three syncs of the disk.

**Related.** A review found the case of a handle that may write, as `fsync-through-a-read-write-handle-misses-the-link`.
