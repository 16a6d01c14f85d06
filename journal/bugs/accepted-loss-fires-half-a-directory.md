# After an accepted loss, a directory fired with half its files

**Found by** independent testing of the catalog. Reproducer: `accepted-loss-fires-half-a-directory`.

**How it showed.** Its shard went back to two files of four. It fired again, and its reader gave 0 with no mark.

**Cause.** The root group still had the writer step's success, which the shard took to cover what was left.

**Fix.** A shard that may have lost commits counts a member as missing in each unfired directory whose rule has no count. Listings then end in `EIO` until `weir expect`, as after any lost member. So does a directory that gets such a rule during the mending, by its path or by new rules: independent testing of the fix found that gap (`renamed-directory-fires-with-half-after-a-loss`). Ignoring only the successes from before the re-forming was rejected: a step can end later, with some of its tasks' files lost.

A later rename to another rule cleared the doubt, and a folder with no rule had none. So the doubt is now stored with each unfired directory until `weir expect`, and is applied again under each new path or rule. A folder with no rule gives `EIO` to the listed readers whose listings wait for it to be filled.

**Cost.** A stored field of level 12. Nothing says whether a folder with no rule was finished before the lost time, so each one in that shard needs `weir expect`.

**Tests.** `disks one_shard::a_directory_that_may_have_lost_members_gives_an_error_until_its_count_is_given`, `so_does_one_that_was_renamed_into_place_in_the_lost_time` and `a_folder_with_no_rule_may_have_lost_members_too_and_still_has_under_a_later_name`.

**Still open.** A directory that was first made in the lost time, and that a later task makes again, fires with only the later members. Nothing that survives has its path: holders know their copies only by number. Doubting every new directory of that shard would stop each later scan until `weir expect`, and under `after` with no `weir reset` would never end. Give such a rule a count.
A marked test showed this in one run of two, and was taken out. In the other run the reader got `EIO`, perhaps because the directory was made again during the mending. A test must force that order.
