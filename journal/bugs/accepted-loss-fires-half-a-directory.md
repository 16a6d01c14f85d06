# After an accepted loss, a directory fired with half its files

**Found by** independent testing of the catalog. Reproducer: `accepted-loss-fires-half-a-directory`.

**How it showed.** Its shard went back to two files of four. It fired again, and its reader gave 0 with no mark.

**Cause.** The root group still had the writer step's success, which the shard took to cover what was left.

**Fix.** A shard that may have lost commits counts a member as missing in each unfired directory whose rule has no count. Listings then end in `EIO` until `weir expect`, as after any lost member. So does a directory that gets such a rule during the mending, by its path or by new rules: independent testing of the fix found that gap (`renamed-directory-fires-with-half-after-a-loss`). Ignoring only the successes from before the re-forming was rejected: a step can end later, with some of its tasks' files lost. A directory that was first made in the lost time, and is made again, is not covered.

**Test.** `disks one_shard::a_directory_that_may_have_lost_members_gives_an_error_until_its_count_is_given` and `so_does_one_that_was_renamed_into_place_in_the_lost_time`.

**Still open,** by reading. Besides the directory that is made again, a later rename to another rule clears the doubt, and the listing of a folder with no rule can end short.
