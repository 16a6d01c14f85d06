# Results were saved below a bare mount point

**Found by** independent testing of the operator's tools: `first-result-is-saved-below-a-bare-mount-point`, `unmounted-bind-mount-takes-the-results`.

**How it showed.** The archive's disk was unmounted before the first result. weir made the folder on the disk beneath, and the wait and the discard gave 0. A bind mount from the same disk was never missed at all.

**Cause.** The saver's first look noted nothing if the folder did not exist yet, and mount points were told by their device numbers.

**Fix.** The first look notes the nearest folder above, and the missing ones are made only in that very folder. `statx` says where a mount begins.

**What failed.** The first version never made a second folder once their missing parent had been made for the first (`second-save-to-in-a-new-folder-is-never-made`). `saving proofs::two_folders_are_made_below_one_that_is_missing` covers that.

**A disk that weir has never seen** is known from the saver's `/etc/fstab`. Copies wait while that lists a mount point above the folder with nothing mounted on it, and `weir status` says so. That costs one read of the table for each round.
Whoever means to use such a bare folder must take its line out. `saving as_root::a_disk_that_the_host_lists_is_missed_though_it_has_never_been_seen` covers it.

**A disk that is not listed** has a mount point that is an ordinary empty folder in every way, and a new archive begins as one too. So weir begins in no empty folder that has nothing mounted on it, and makes nothing below one.
`weir up` and `weir apply` refuse it at once. The saver's host may lack a disk that theirs has, so it looks too, and waits. It takes a folder that has changed since its server started, or a `mkdir` just after `weir up` would race with its first look.

Refusing only below an empty folder would have spared `mkdir results`, but not a `save_to` that is the mount point itself, nor a script's `mkdir -p` on the bare disk.

**Limit.** A file in a folder is taken for the user's word, so an unlisted mount point that holds stray files still passes. A disk that `/etc/fstab` lists is waited for and not refused, and so is a folder that the running rules name already.

**Cost.** A script that makes its `save_to` folder ahead of `weir up` must leave that out, or put a file in it. Each `save_to` costs the command one `find`.

**Tests.** `saving targets::an_empty_folder_is_taken_for_a_bare_mount_point_until_it_holds_something`, `saving as_root::a_disk_is_missed_before_its_folder_has_been_made` and `a_bound_folder_of_the_same_disk_is_missed_once_it_is_unmounted`.
