# Repair filled one node, whose writers then stalled for good

**How it showed.** After 40 restarts of other nodes, one that had written nothing was past its first share in a cluster that was a quarter full.

**Cause.** Shards chose by the number of jobs alone, and copies never move back.

**Fix.** A node that is three quarters of the way to its first share passes a repair on, and the shard asks others. Once three have refused, or all, it insists on every job for 3 s.
A first attempt had the node infer that from being asked twice. The next restart asked it again for the same file, and it filled as before.
Second copies of a later step filled a reader's node in the same way, so they too go elsewhere from that point.

**Where all that are left are that full,** repair fills them still, since a refusal would leave files with one copy. The outside check saw such a node stall its writers beside empty ones that had come back.
So a node with a stalled writer offers its shards enough of its copies of others' files to bring it back to that mark. Each shard gives them out as repairs that may always be refused.
The taker is listed in place of the giver in one entry, so a file never lists fewer than two holders, nor two that are closer. The giver's copy is then spare, and goes as in a drain:
once both listed holders have confirmed theirs, and one has it on disk if the giver had.

Marking the giver as drained, for each file, would have counted those files as short of a copy, and had them forced on nodes that are as full.

**Test.** `repair_spares_a_node_that_is_filling_up`, `a_later_steps_copies_leave_a_readers_node_room_for_its_own_writers`, `a_node_that_repair_had_to_fill_gets_room_once_others_are_back`.

**Cost.** Where all nodes are that full, some repairs start up to 2 s later. A job has a new field, `insists`. A reader on a node that full fetches bytes that would have been pushed to it.
A stall now sends copies over the network. The log has a new entry, `TakeOver`.
