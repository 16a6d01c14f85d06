# Nodes with different timeouts formed one cluster

**How it showed.** One was retired every 10 s, under a lease that still ran, and the status was healthy.

**Cause.** Nothing compared them.

**Fix.** The greeting between nodes carries the timeout. Another is refused, and `weir status` says so.

**Tests.** `disks links::a_node_with_another_timeout_is_refused_and_status_says_so`.

**Cost.** Protocol: a field in the greeting.
