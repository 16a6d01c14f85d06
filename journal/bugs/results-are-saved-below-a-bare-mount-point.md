# Results were saved below a bare mount point

**Found by** independent testing of the operator's tools: `first-result-is-saved-below-a-bare-mount-point`, `unmounted-bind-mount-takes-the-results`.

**How it showed.** The archive's disk was unmounted before the first result. weir made the folder on the disk beneath, and the wait and the discard gave 0. A bind mount from the same disk was never missed at all.

**Cause.** The saver's first look noted nothing if the folder did not exist yet, and mount points were told by their device numbers.

**Fix.** The first look notes the nearest folder above, and the missing ones are made only in that very folder. `statx` says where a mount begins.

**What failed.** The first version never made a second folder once their missing parent had been made for the first (`second-save-to-in-a-new-folder-is-never-made`). `saving proofs::two_folders_are_made_below_one_that_is_missing` covers that.

**A disk that weir has never seen** is known from the saver's `/etc/fstab`. Copies wait while that lists a mount point above the folder with nothing mounted on it, and `weir status` says so. That costs one read of the table for each round.
Whoever means to use such a bare folder must take its line out. `saving as_root::a_disk_that_the_host_lists_is_missed_though_it_has_never_been_seen` covers it.

**Open.** A mount point that is not listed there is an ordinary empty folder in every way, and a new archive begins as one too. So no fix is possible short of refusing those.
`open saving::no_result_is_saved_below_a_mount_point_that_the_host_does_not_list` is marked as known to fail.

**Tests.** `saving as_root::a_disk_is_missed_before_its_folder_has_been_made` and `a_bound_folder_of_the_same_disk_is_missed_once_it_is_unmounted`.
