# With an overflow, a server outgrows its memory

**Found by** independent testing of copies and the overflow: `overflow-lets-a-server-outgrow-its-memory`.

**How it shows.** With an overflow, 1.5 million scattered writes to a file take a server over 80 MiB past its memory limit.

**Cause**, from reading the code. `Budget::records` counts the extents in the spill, and not those in the overflow.

**Open.** Counting them would only stall that writer for good, or refuse it, where it now finishes. They cannot be merged, since each range that was written is kept apart from the holes around it. A fix needs records that are paged out.

**Test.** `memory heap::scattered_writes_that_go_to_the_overflow_stay_within_the_cap`, which is marked as known to fail.
