# A stalled append to a shared log stopped the step that makes room

**How it showed.** The second step hung in its append, unkillable and absent from `weir status`.

**Cause.** The kernel holds a file's lock through an append, and the first step's was stalled.

**Fix.** A stalled file gets the rank of the latest running process that has opened it for writing.

**Test.** `a_stalled_append_to_a_shared_log_lets_the_step_that_makes_room_through`.

**Cost.** The file keeps that rank, so a large one can use up the later step's room.
