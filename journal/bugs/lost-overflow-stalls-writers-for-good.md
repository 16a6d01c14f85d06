# A lost overflow stalls writers for good

**Found by** independent testing of copies and the overflow: `lost-overflow-stalls-writers-for-good`.

**How it showed.** A growing file whose parts are lost with the overflow still commits, and then keeps its holders from moving anything else there.
The overflow's folder was deleted under a synced file of 80 MiB, made again, and the servers restarted.

**Cause**, from reading the code. A part whose folder is missing is waited for without end, and `make_room` waits for all its moves.

**Fix.** Once most nodes see a new folder, a missing earlier one is gone for good. What was in it is then damaged, not awaited, so its files count as lost and nothing stalls on them.
Before a commit, the home reads one piece of each of the file's parts. It waits while the disk is away. If a part is lost, the file fails unless another holder can read all of its own copy.

**Cost.** A file that has parts takes a read of the shared disk for each before it commits, and does not commit while that disk is away. `fsync` makes no such check. The reproducer awaits its writer before it makes the folder again, so it now times out there. The test does these in the other order.

**Test.** `copies overflow::a_file_whose_parts_were_lost_with_the_overflow_does_not_commit_and_writers_go_on`.
