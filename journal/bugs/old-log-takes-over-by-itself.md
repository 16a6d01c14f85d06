# A log that had missed a change of voters took over with no accepted loss

**Found by** independent testing of the catalog. Reproducer: `old-log-takes-over-without-an-accepted-loss`.

**How it showed.** After four nodes were lost in turn, programs got older names.

**Cause.** The nodes with no bookmark were counted against the old log's four voters, though the group had shrunk to three. The one bookmark that showed this was passed over, since a change of voters counted as mere upkeep.

**Fix.** It counts as a change. So a log that has missed one needs `--accept-loss`, even if it lacks nothing else.

**Test.** `disks lost::nor_does_it_for_one_that_missed_a_change_of_voters`.
