# A saver that was being fenced out moved good copies aside

**How it showed.** Now and then, a saver's pause left copies in `.weir-replaced` that nothing had replaced, and their names empty for a while.

**Cause.** Its successor had removed its drafts, but not yet their folder. What is saved gives way if it is of another kind than the draft, and a missing draft counted as one.

**Fix.** A missing draft is an error.

**Tests.** `save::target::tests::a_saver_whose_drafts_are_being_cleared_leaves_the_copies_in_place`, and `saving faults::a_saver_that_wakes_after_its_successor_changes_nothing` met it.
