# After an accepted loss, a directory fired with half its files

**Found by** independent testing of the catalog. Reproducer: `accepted-loss-fires-half-a-directory`.

**How it showed.** Its shard went back to two files of four. It fired again, and its reader gave 0 with no mark.

**Cause.** The root group still had the writer step's success, which the shard took to cover what was left.

**Fix.** A shard that may have lost commits counts a member as missing in each unfired directory whose rule has no count. Listings then end in `EIO` until `weir expect`, as after any lost member. So does a directory that gets such a rule during the mending, by its path or by new rules: independent testing of the fix found that gap (`renamed-directory-fires-with-half-after-a-loss`). Ignoring only the successes from before the re-forming was rejected: a step can end later, with some of its tasks' files lost.

A later rename to another rule cleared the doubt, and a folder with no rule had none. So the doubt is now stored with each unfired directory until `weir expect`, and is applied again under each new path or rule. A folder with no rule gives `EIO` to the listed readers whose listings wait for it to be filled.

A directory that was first made in the lost time was made afresh by a later task, and fired with only the later members. Its name is mostly in another shard, and was taken for the rest of an `rmdir`.
The mending, or any look before that has ended, now makes such a directory again with the same doubt, if its rule has no count.

**Cost.** A stored field and an op of level 12. Nothing says whether a folder with no rule was finished before the lost time, so each one in that shard needs `weir expect`.

**Tests.** `disks one_shard::a_directory_that_may_have_lost_members_gives_an_error_until_its_count_is_given`, `so_does_one_that_was_renamed_into_place_in_the_lost_time`, `a_folder_with_no_rule_may_have_lost_members_too_and_still_has_under_a_later_name` and `a_directory_that_was_first_made_in_the_lost_time_does_not_fire_with_its_later_members`.

**Still open.** If the parent's shard has lost the name too, nothing that survives has the path: holders know their copies only by number. Doubting every new directory of that shard would stop each later scan until `weir expect`, and under `after` with no `weir reset` would never end. Give such a rule a count.
To doubt only the directories of a step that had a success before the loss comes to the same, since that is every later scan of the night. Nothing narrower was found, and no fix was tried.
A lost folder with no rule is not made again either, since `weir wait` and most listings would then take it for empty, where they now miss it.
`nor_does_one_whose_name_was_lost_with_it` is marked as known to fail.
