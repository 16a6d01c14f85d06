# `weir down` under workers freed inputs whose outputs then failed

Five stops left up to 30 of 800 inputs freed with no committed output. Some attempts had one output committed and another failed.

**Found by** a design review, and independent testing of workers. Reproducers: `down-under-workers-frees-inputs-of-failed-outputs`, `down-frees-inputs-of-uncommitted-outputs`.

**Cause.** An attempt's success is logged before its sealed outputs commit, and `weir down` holds only the commits. The root group let the inputs go on the success alone. After `weir up` all of a sealed output's holders are retired, and its shard refused the commit.

**Fix.** A success with sealed outputs is provisional, and `QueueOp::Committed` settles it for the step, the queue and the inputs at once. A sealed output commits even if all its holders are retired, and is claimed from their disks. If it has not come back after a minute, the attempt has failed and its inputs stay. See [the design](../one-decision-frees.md).

**Test.** `keeping matches::outputs_that_are_sealed_when_every_server_stops_all_commit`, and core's `a_lost_attempts_success_frees_its_inputs_only_if_all_its_outputs_commit`.

**Cost.** It needs level 12. After the loss of both holders for good, such an output is listed as lost, not as failed, until it is written again.
