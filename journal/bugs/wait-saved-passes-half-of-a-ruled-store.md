# `weir wait --saved` passed half of a store that had fired

**Found by** independent testing of the operator's tools: `wait-saved-passes-half-of-a-ruled-store`.

**How it showed.** It gave 0 while a subtable was growing, and again when that had failed.

**Cause.** The wait for a ruled directory ended at its firing, and an unfinished file is no debt.

**Fix.** Before and after the copying, every file that a rule saves must be committed. Only what a directory has fired short without is passed over.

**Tests.** `saving proofs::a_fired_store_is_not_saved_while_a_part_grows_or_has_failed`.
