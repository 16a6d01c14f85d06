# After an accepted loss, a later version's copy passed for the restored file's

**How it showed.** Every disk was restored from a backup. A result had been rewritten and saved since. `weir wait --saved` gave 0, though the mount and the archive differed. Found by a tester of the operator's commands.

**Cause.** The old log said that the file was saved.

**Fix.** The wait looks at the copies of files from before a re-forming, and gives 1 if one is another version. They are not saved again unasked, since that would overwrite the only copy of the later result.

**Test.** `saving waits::a_later_version_that_the_catalog_has_lost_does_not_pass_for_the_present_one`.

**Cost.** From then on, each wait lists the saved folders that it names in that shard, and looks at those older files' copies.
