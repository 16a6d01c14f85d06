# `weir up` failed once after a killed `weir down`

**How it showed.** It said that a node's mount was closed, or that its server had hung up. A second `weir up` worked.

**Cause.** A server that has been told to stop answers for a moment longer, and was taken for one that runs.

**Fix.** It says that it is stopping. `weir up` waits for its end, and starts another.

**Test.** `commands`: `up_starts_a_node_again_that_is_still_stopping`.
