# After an upgrade, a freed file that was touched did not count as saved

**How it showed.** Before 0.7.0, a file was saved, freed and then touched. After the upgrade `weir wait --saved` gave 1 for it, though its copy was right, and the first `weir down --discard` refused.
A review of [the fix that knows copies by a digest](saved-copy-is-taken-for-another-with-its-own-crc.md) found it.

**Cause.** An older entry has no digest, so its copy had to have its time. A freed file's copy does not follow a `touch`.

**Fix.** The doubt is that a lost catalog has saved a later version. A copy whose inode last changed before the entry did cannot be one, so its checksum is enough.

**Open** if the archive has been copied, or the copy's inode changed otherwise, since the `touch`. That looks just like a later version with the same checksum, as [zarr's chunks](saved-copy-is-taken-for-another-with-its-own-crc.md) have, so no fix is possible
that would not pass those too. To avoid the error, remove the freed name.

**Tests.** In `saving upgrade`: `a_freed_file_that_was_touched_after_an_earlier_release_had_saved_it_still_counts_as_saved`, and `so_it_does_if_the_archive_has_been_copied_since`, which is expected to fail.
