# After an upgrade, a freed file that was touched does not count as saved

**Open.** Before 0.7.0, a file is saved, freed and then touched. After the upgrade `weir wait --saved` gives 1 for it, though its copy is right, and the first `weir down --discard` refuses.
A review of [the fix that knows copies by a digest](saved-copy-is-taken-for-another-with-its-own-crc.md) found it.

**Cause.** An older entry has no digest, so its copy must have its time. A freed file's copy does not follow a `touch`.

**To avoid it,** remove the freed name.

**Test.** `saving upgrade::a_freed_file_that_was_touched_under_an_earlier_release_still_counts_as_saved`, which is expected to fail.
