# A salvage into the mount drops a mark

**Found by** independent testing of the fixes: `salvage-into-the-mount-drops-a-mark`.

**How it shows.** `weir salvage image MOUNT/copy` of a marked file gives a copy with no mark, where `cp` gives one. The command does say that the copy is incomplete.

**Cause.** It gets the bytes from a server and not through the mount, which sees a writer with no marked input.

**Open.** No fix has been tried. The command could open a committed original through the mount, but a failed one cannot be opened. To refuse every such copy would take away a way to keep a failed file's bytes in the cluster.

**Test.** `open marks::a_salvage_into_the_mount_passes_a_mark_on`, which is marked as known to fail.
