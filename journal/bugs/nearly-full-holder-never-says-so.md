# A second copy waited for ever on a node that never said it was full

**How it shows.** Three tasks fill each other's nodes with second copies, and none gets `ENOSPC`. Two wait for room, and the third for its second copy.
With the servers paused at random for up to 2 s, 5 of 88 runs had no refusal after 32 s. With no pauses, 51 of 51 had one, most of them on crowded cores.

**Cause.** A holder that missed a frame called itself full only if that frame would not fit. With 110 KiB left, a smaller frame fits, but it waits behind a whole one of 512 KiB that never will.
Its home was told that the holder was only spilling. So the file was never counted as short of room: it got no later rank, could not borrow the reserve, and was left out of the search for deadlocks.
An `fsync` of 16 KiB could wait in the same way, though the reserve had room for it.

The first guesses were the third copy, the pacing of second copies, and borrowed room. None of them had to change.

**Fix.** A holder with less room than a whole frame is full, whatever frame it has missed. With the same pauses, 132 of 132 runs had a refusal.

**Tests.** `memory full::tasks_that_fill_each_others_nodes_with_second_copies_are_refused` found it. `plane stalls::a_small_sync_gets_past_a_copy_that_has_no_room` has the case.
