# A full cluster never drained, because the wrong scans got the reserved room

**Found by** independent testing of busy and full clusters. Reproducer: `folder-for-each-scan-never-drains`, `overtaken-scan-never-gets-room`.

**How it showed.** A late ingest task stalled for good if scans were laid out as `scans/7/cal`, or if `cal/2` was made before `cal/1`.

**Cause.** Each parent folder had an oldest directory of its own, so every scan took the share. And scans were dated by their output folders, which tasks make in any order.

**Fix.** Scans are grouped by the nearest folder that holds several, and each group has one oldest. One for each rule was tried first, and independent testing showed that last night's unfinished scan then stalled tonight's (`last-nights-half-scan-takes-the-oldests-room`). So a layout with several ruled directories in each scan's folder still has an oldest in each. A scan is dated by the first folder of its inputs that has the same wildcards, as the queue dates it by its first match (node `files/room.rs`).

**Test.** `memory full::of_scans_with_folders_of_their_own_only_one_is_the_oldest` and `a_scan_is_as_old_as_its_first_input`, with `an_earlier_nights_unfinished_scan_does_not_keep_the_room`.

**Still open.** A scan that never fires keeps its own group's share until four later ones have been read. And scans with several directories each look just like nights with several scans, one of which was left unfinished. Nothing tells whether the older one's missing writer is late or gone, and either choice stalls the other layout.
`memory full::only_one_scan_is_the_oldest_though_each_has_several_directories` is marked as known to fail.
