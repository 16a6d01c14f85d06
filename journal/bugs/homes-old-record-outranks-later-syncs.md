# A home's old record on disk outranked bytes that were synced later

**Found by** independent testing of earlier testers' leads. Reproducer: `stale-remains-outrank-later-synced-bytes`.

**How it showed.** A refused `weir down` left a growing file's first MiB on its home's disk. That disk failed, 7 MiB more were synced, and the host was restarted. The stale MiB was copied over the 8.

**Cause.** The record had the recency of a live home, which is the greatest. A later write strikes it only in the background, and not at all on a failed disk.

**Fix.** The record gets a fresh number from the counter that numbers the home's checks, so any later check outranks it (`Copy::remains_to_save`). A salvage no longer takes such a home's answer as proof that no silent node has more. After a restart, the home may fetch its own bytes once from a node that had copied them.

**Test.** `plane remains::a_homes_record_on_disk_ranks_between_the_syncs_before_and_after_it`.
