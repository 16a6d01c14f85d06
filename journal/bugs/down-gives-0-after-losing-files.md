# `weir down` promised files that it had lost

**How it showed.** One node had just restarted and another crashed during the save. The command gave 0.

**Cause.** It forgave any one node that confirmed no save.

**Fix.** After the save it waits until the catalog shows that each file is on a node that confirmed, or is lost.

**Tests.** `copies stopping::down_promises_nothing_for_a_node_that_dies_with_last_copies`.

**Cost.** With a silent node, the command may take as long as its retirement.
