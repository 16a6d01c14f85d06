# After a drain and a discard, no node founded the catalog

**How it showed.** Hosts had their own copies of the folder. One drained the first node, and the night ended in a discard. Every later `weir up` gave 0, and programs waited for ever. A tester of the operator's commands found it.

**Cause.** Only that host's copy lost the node. The others waited for it to found the catalog.

**Fix.** When `weir down` stops them, servers take the drained nodes out of their own copies.

**Test.** `hosts ssh::a_node_that_another_host_has_drained_is_no_founder_after_a_discard`.
