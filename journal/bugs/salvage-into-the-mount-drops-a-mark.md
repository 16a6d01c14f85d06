# A salvage into the mount drops a mark

**Found by** independent testing of the fixes: `salvage-into-the-mount-drops-a-mark`.

**How it showed.** `weir salvage image MOUNT/copy` of a marked file gave a copy with no mark, where `cp` gives one. The command did say that the copy is incomplete.

**Cause.** It gets the bytes from a server and not through the mount, which sees a writer with no marked input.

**Fix.** The command names its draft to the server, which logs the mark of the version that it chooses on that draft, before it sends a byte.
To open the original through the mount was rejected: a failed one cannot be opened, and the mark would pass to every later file of a folder's salvage.

**Cost.** A request of level 12, and two more round trips for each incomplete file that is salvaged into the mount.

**Test.** `firing marks::a_salvage_into_the_mount_passes_a_mark_on`.
