# `weir up` during a drain left a member that no command could name

**How it showed.** The drain gave 0, and the node stayed on the roster for ever.

**Cause.** `up` could start the node between its leaving the roster and its leaving `cluster.toml`.

**Fix.** The drain holds the folder's lock for all of that, looks once more that the node is still drained, and checks the roster again after stopping it.

**Test.** `commands`: `a_node_that_is_started_as_its_drain_ends_leaves_no_member_behind`.
