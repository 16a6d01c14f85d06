# A node's death in `weir accept` left a failed draft

**How it showed.** The task was then run again. A failed `.weir-accept-*` stayed in its folder, so `weir wait` gave 1 for good. A tester of the operator's commands found it.

**Cause.** Only an accept of the same failed file took the draft over.

**Fix.** `weir accept` removes the failed drafts that are left when it is done.

**Test.** `copies remains::an_accept_clears_up_after_one_whose_node_died`.
