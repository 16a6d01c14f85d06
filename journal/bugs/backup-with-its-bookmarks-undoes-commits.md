# A backup that its bookmarks do not give away can undo commits

**How it shows.** One node is restored from a backup together with its bookmarks, another has missed the same changes, and every node that has them stays away for longer than the timeout. The two serve older files,
and the returning node follows them.

**Fixed for backups of files.** A bookmark names the inode that it was written to, and moves to a new one within a second of each change. One that `cp`, `tar` or `rsync` has put back is in another. Its node then gives no vote while a voter is silent,
and the bookmark vouches for no lost disk. Tests: `disks old::so_they_do_if_all_bookmarks_are_put_back_as_new_files` and `or_are_written_over_the_present_ones`.

**Cost.** Each node makes and renames a file in the cluster's folder up to once a second. After that folder has been copied elsewhere, the first start needs every voter, or `weir drain --force` for one that is dead.

**Open.** The same happens if the disk and the cluster's folder are both rolled back as block devices. A commit in the last moment before a bookmark is written can go the same way, if every disk that has it is lost or away.

**Why no fix is possible.** Take two histories. In one, the cluster stops at the snapshot, the third node dies for good, and the other two start. In the other it runs on, and is rolled back. Every bit that the two nodes can read is the same in both, so they act alike.
If they serve, the second history undoes commits. If they wait, one dead node stops every start in the first, and among 500 nodes one mostly is. So weir can keep its promise to survive the loss of any one node, or notice such a rollback, but not both.
Nor can the returning node help: the old files have been served by then. The last moment would need a write to the cluster's folder in every commit, so that a hung shared disk stops the cluster.

**Test.** `disks old::a_rollback_of_the_clusters_folder_too_undoes_no_commit`, which is marked as known to fail. The simulator's `a_restored_disk_waits_once_its_bookmark_has_the_commit` demands the wait in the other case.
`a_restored_disk_waits_though_its_bookmark_matches_the_backup` demands it in the last moment too, and is expected to fail.
