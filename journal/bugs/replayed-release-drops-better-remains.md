# A replayed move to the overflow had nodes drop a failed file's synced bytes

**How it shows.** A file fails with 90 MB synced. The nodes start on spill folders from a backup, stop, and start on the real ones. In 3 of 35 runs on a busy host, both holders then deleted their copies,
and `weir salvage` said that nothing survived.

**Cause.** On the backup the holders had nothing. So the move to the overflow stored nothing, and its entry released them. A release was addressed to a node, whatever its incarnation.
After the next start, a leader that replayed its log sent it again, and it now met the real copies. Any other release may be repeated, since a file stays deleted, freed, or whole in the overflow.

The first guess was that the holders' claims came later than `weir salvage` waits for them. They came within 0.3 s in ten runs of ten. A trace of each discard showed the replay.

**Fix.** A failed file's release names the incarnation whose copy was compared, and only that one obeys it. A later one claims its copy, which is then compared afresh.

**Tests.** `faults overflow::spills_from_a_backup_leave_the_newer_ones_parts_until_their_file_is_deleted` found it. The core's `remains_are_released_only_by_the_incarnation_whose_copy_was_matched` has the rule.
