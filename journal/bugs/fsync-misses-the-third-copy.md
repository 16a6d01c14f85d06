# `fsync` gave 0 with two copies under `copies = 3`

A task had a file open, and a task on another node renamed its directory into the rule. The writer's next `fsync` returned with two copies. After the loss of those two nodes, `weir salvage` found nothing, in 7 runs of 7.

**Cause.** The mount looked the rule up by the path that it remembered for the file, which another node's rename leaves behind. The commit was safe, because the shard judges that.

**Fix.** A sync of a file with no third copy asks its shard how many it is to have. It is repeated if the node turns out to have had old rules.

**Test.** `so_do_bytes_that_are_synced_after_another_node_has_renamed_their_directory_into_the_rule` in `copies`, which failed before.

**Cost.** One query for each `fsync`, and each `close` outside a task, of a file with two copies. A cluster with no rule for three makes none.
