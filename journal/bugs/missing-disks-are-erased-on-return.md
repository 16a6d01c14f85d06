# Disks that were missing at a start were erased when they came back

**How it showed.** Found by reading. If every node starts without its disk, as when none is mounted, the cluster starts empty. Each node that was then restarted with its real disk lost its log and all its copies.

**Cause.** The new catalog does not know them, and the disk looked like one from before a discard.

**Fix.** Each node learns the root group's lineage before it serves, and stores it on its disk and in its bookmarks. One that started empty and finds a new lineage notes the old one as *abandoned*.
A server refuses to start on a disk of such a lineage, and says how to go back to it. A discard deletes the bookmarks, so a disk from before one still counts as empty.

**Tests.** `disks lost::disks_that_were_missing_when_the_cluster_started_empty_keep_their_files`.

**Cost.** One round trip in a join. It needs bookmarks that outlast the disks, and a disk that this release has run on.
