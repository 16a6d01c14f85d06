# After a slow start, a reader gave up on holders that had yet to join

**Found by** the simulator, when a change to `rmdir` shifted one of its schedules.

**How it showed.** The whole cluster was restarted, and its leader was mute for 1.6 s. That node then joined, and retired the old incarnations of the rest a moment before they joined too. A read on it was told that no node held its file.

**Cause.** A file with no holders is sought for one timeout after a start, and that was counted from the start of the process. Most of it had passed before the cluster had a leader.

**Fix.** It is counted from the node's first joining. Mending a damaged piece goes by the same rule.

**Cost.** In that time, the error for a file that is truly lost comes later.

**Test.** `weir-sim scenarios::voters_move_to_racks_of_their_own_whatever_befalls_a_leader_meanwhile`, with seed 3 and a mute leader.
