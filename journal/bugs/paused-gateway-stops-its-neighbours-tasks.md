# A paused gateway stops its neighbours' tasks

**Found by** independent testing of the catalog: `paused-gateway-stops-its-neighbours-tasks`.

**How it showed.** Above 64 nodes, if the root group's leader also led a shard, no task ended on the neighbours of a paused gateway.

**Cause.** A leader answers a node by the way that its last request to a shard came. Requests to the root group always come directly, and did not change that way, so their answers went by the gateway even after its retirement.

**Fix.** Any direct request makes the way back direct.

**Cost.** At that one leader, a few more answers go directly.

**Test.** `weir-core node::gateway::tests::the_root_groups_answer_does_not_go_by_the_gateway_of_a_shards_request`.
