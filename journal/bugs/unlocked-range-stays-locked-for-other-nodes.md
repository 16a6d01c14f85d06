# An unlocked range stays locked for other nodes

**Found by** independent testing of the library and the mount: `unlocked-range-stays-locked-for-other-nodes`.

**How it shows.** The part of a record lock that has been unlocked stays locked for other nodes.

**Cause.** What was left of a lock kept its whole claim in the catalog. So did the rest of one that had been made shared in part.

**Fix.** The node claims each part that is left, and then drops the whole. Like any unlock, that follows the call. A new claim keeps the first one's record of rivals, and is not used if the node has lost its locks meanwhile.

**Cost.** Two log entries for each part. A node that has no room for more locks keeps the whole claim.

**Test.** `calls locks::only_what_is_left_of_a_range_keeps_other_nodes_out`.
