# A fast writer's file failed, for memory that it had not overwritten

**How it showed.** With no fault, about one run in a hundred of `weir bench pairs` failed a file: "its writer has overwritten the memory that it shares with weir". Its reader got `EIO`. The measurement of the fixes' costs found it, and 0.6.0 has it too.

**Cause,** from the code. While the server emptied a ring, another thread could lengthen the write at its front. The server raised the ring's bound past its first goal, and then set it back to that. A writer that had gone by the higher bound was outside the lower one.

**Fix.** A bound never goes down.

**Test.** weir-mount `a_bound_that_a_program_has_seen_is_not_taken_back`. It shows the lowering, and not the race. The benchmark fails too seldom to prove that this was the cause.
