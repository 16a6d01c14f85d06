# A restart beside a dead disk stops the cluster

**Found by** independent testing of the catalog: `restart-beside-a-dead-disk-stops-cluster`.

**How it shows.** With one dead disk among three nodes, a restart of another node stops all changes until the first is killed too.

**Cause**, from reading the code. The restarted replica stays dormant while it hears a leader. That leader keeps its quorum by the heartbeats of the node with the dead disk, and can commit nothing.

**Open.** No fix has been tried.

**Test.** `disks hung::as_root::changes_go_on_after_a_restart_beside_a_dead_disk`, which is marked as known to fail.
