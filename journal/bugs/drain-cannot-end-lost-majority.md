# A dead node could not be drained from a catalog that waited for it

**How it showed.** `weir drain --force` said that the cluster does not answer.

**Cause.** The drain went through the catalog, whose roll call needed that node.

**Fix.** If the node does not answer, the command first tells each server to leave it out of roll calls. A server forgets that when it hears from the node.

**Tests.** `disks lost::a_node_that_is_gone_for_good_is_drained_from_a_catalog_that_waits_for_it`.
