# A disk that was mounted after the saver's first look was not missed when it went

**How it showed.** A disk was mounted on a `save_to` folder that the saver had already found. Once it was unmounted, results went to the bare mount point, and `weir wait --saved` gave 0.

**Cause.** The folder's site was logged once, and not again while the folder existed.

**Fix.** A round that finds the folder under another mount point logs that, unless it is above the known one, as on the host that exports the disk.

**Test.** `saving targets::as_root::a_disk_that_is_mounted_after_the_first_copy_is_missed_when_it_goes`.
