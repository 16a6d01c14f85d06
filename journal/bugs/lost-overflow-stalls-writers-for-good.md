# A lost overflow stalls writers for good

**Found by** independent testing of copies and the overflow: `lost-overflow-stalls-writers-for-good`.

**How it shows.** A growing file whose parts are lost with the overflow still commits, and then keeps its holders from moving anything else there.
The overflow's folder was deleted under a synced file of 80 MiB, made again, and the servers restarted.

**Cause**, from reading the code. A part whose folder is missing is waited for without end, and `make_room` waits for all its moves.

**Open.** No fix has been tried.

**Test.** `open copies::a_file_whose_parts_were_lost_with_the_overflow_does_not_commit`, which is marked as known to fail.
