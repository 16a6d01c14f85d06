# A salvage joined the start of one version to the end of another

**Found by** independent testing of earlier testers' leads. Reproducer: `salvage-mixes-two-versions`.

**How it showed.** A cut-off home rejoined during `weir salvage`, which gave 0 with a mixture.

**Cause.** A salvage chose a node and not a copy, and that node's copy was replaced by the home's.

**Fix.** Each piece must have the chosen copy's recency, or the read fails and says to try again. `weir accept` and the overflow read in the same way.

**Test.** `plane remains::a_salvage_does_not_go_on_in_another_version`.
