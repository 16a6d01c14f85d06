# After a restore of all disks, one from the undone time took over

**How it showed.** All disks went back to Monday's backup, and Wednesday's files were committed. One node then came with Tuesday's disk. `weir up` gave 0, Wednesday's files were gone, and some names gave Tuesday's bytes.
A tester of the operator's commands found it.

**Cause.** A restored group kept its lineage and used Tuesday's terms again. Tuesday's log had come further, so it passed every bookmark and won.

**Fix.** A seat that wakes with no bookmark, or one that has been put back, goes on from a term that the clock gives. So every log since the restore is later than those of the undone time. A seat to which a leader sends
a later term in the place of a committed entry is given up and replaced.

**Test.** `disks old::a_disk_from_the_time_that_a_restore_has_undone_counts_as_old`.

**Cost.** Terms can be large. Such a start may take one more election. It relies on the clock not being behind that of an earlier such start, and does not help [if the bookmarks' block device is rolled back too](backup-with-its-bookmarks-undoes-commits.md).

**Open.** After a restore of every disk and bookmark, the clock is all that has not gone back, so nothing else can rank the new history above the undone one.
`disks old::a_disk_from_an_undone_time_counts_as_old_though_the_clocks_have_gone_back` is marked as known to fail.
