# A discard deleted a store that only another step had filled

**Found by** independent testing, with a wrong name for a rule's `writer`. No release has it.

**How it showed.** A task of another step than the rule's `writer` filled a store under `save_to`, and gave 0. The store stayed growing, since anybody may prepare one for its writer.
`weir wait --saved` with no path gave 0, as it passes over what has not met its rule. `weir down --discard` then gave 0 too, and the store was gone with no copy.

**Cause.** A discard is refused for a growing file whose writer may have had its 0. It did not look at stores, whose files had all committed.

**Fix.** It is also refused for a saved store that is not empty, and in which no task of the writer step has written. `weir accept` commits such a store.

**Cost.** `weir down` lists the folders that can hold saved stores. A store that was prepared for a writer that never came has a discard refused once.

**What it leaves.** A store that several tasks fill is discarded with no warning if its writer step has begun it and its rule has not been met, like any unfinished result. A wait that names the store gives no 0.

**Test.** `stores saving::a_discard_spares_one_that_only_another_step_than_its_writer_has_filled`.
