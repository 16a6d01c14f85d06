# A mistyped step got none of its rules, and no word

**How it showed.** `--step Img`, `im`, `img2` or `imaging` for `img` listed a third of a directory with status 0.

**Cause.** Only names within a quarter of their length in edits were pointed out, which for short names is none.

**Fix.** Case is ignored, and a name that abbreviates another or spells it out is pointed out too. A word for every unnamed step was tried, and dropped: the contract lets a step go unnamed, and its standard error is its own.

**Test.** `commands`: `a_step_that_is_abbreviated_or_spelt_out_is_pointed_out`.
