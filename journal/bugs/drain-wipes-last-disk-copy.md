# Copies on disk went while their successors were in memory

Also: `drain-leaves-saved-files-in-memory`, `restarts-leave-saved-files-in-memory`.

**How it showed.** Two drains, or two restarts, and then a crash of every node lost files that had been on two disks.

**Cause.** Neither a drain nor the dropping of a spare copy asked where the other copies were.

**Fix.** Both pass `durable::is_outlasted`: two listed holders confirm their copies, and put them on disk if this one is. For a dead node, the others save the copies that repair has brought them.
A first version asked before the repairs had ended. For a dead node there might then be nothing to save yet, and a copy that took over 30 s to make ended the drain with an error. It asks afterwards.

**Tests.** `copies on_disk::a_drained_node_leaves_its_files_on_other_disks`, `so_does_one_that_is_drained_while_it_is_dead` and `a_spare_copy_leaves_a_disk_only_for_another`; `draining::a_dead_node_with_the_only_copy_on_disk_leaves_one_on_another` and `a_drain_waits_for_a_copy_that_is_slow_to_be_made`; the simulator's `check/copies.rs`.

**Cost.** A drain may take other nodes beyond `--spill`. A spare copy stays while its successors have no room on disk.
