# A restart beside a dead disk stops the cluster

**Found by** independent testing of the catalog: `restart-beside-a-dead-disk-stops-cluster`.

**How it showed.** With one dead disk among three nodes, a restart of another node stopped all changes until the first was killed too.

**Cause.** The restarted replica stays dormant while it hears a leader. That leader kept its quorum by the heartbeats of the node with the dead disk, and could commit nothing, so it never replaced that replica.

**Fix.** A dormant replica gives its position every 1.5 s. A leader that hears this steps down if it leads only by the word of stalled voters, and the others would be a majority. The replica then wakes in the usual way, with the usual floor.
Waking it under the old leader was rejected: that leader remembers what the replica had acknowledged, and its disk may be older.
A position also says whether its node's disk is stalled, or the dormant replica would leave 20 s to an election that cannot be won.

**Cost.** A few seconds with no leader in that case, and a sent field of level 12. At level 11 the 20 s remain.

**Test.** `disks hung::as_root::changes_go_on_after_a_restart_beside_a_dead_disk`.
