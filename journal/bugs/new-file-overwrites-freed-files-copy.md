# A new file overwrote the only copy of a freed file that had been renamed

**How it showed.** During an outage, `mv in/a done/a` of a freed file was followed by a new `in/a`. The archive got the new bytes under both names, and `weir wait --saved` gave 0.

**Cause.** A freed file is saved from its old copy. That went by the rank of its new place, which says nothing about what came to the old one, and was unknown to another target's rounds.

**Fix.** The errand records when the file left, and every round hears of the copies that are still needed. Whatever comes later to such a path first moves the copy to a place in
`.weir-replaced` that the errand knows. Within a directory, deleted and freed files now go by their time, and a freed file that the mount still has goes last.

**Turned down.** Making the new files wait. A shard lists only its first 2,048, so they could hide what they wait for.

**Tests.** In `saving names`: `a_freed_file_is_saved_when_its_folder_is_renamed_within_a_product`,
`a_freed_files_copy_outlasts_a_new_file_under_its_old_name`, `a_freed_files_copy_is_kept_for_another_folder_that_is_out_of_reach`,
`a_freed_file_takes_a_folders_place_and_leaves_one_that_a_file_replaces` and `freed_files_are_saved_through_any_chain_of_renames`.
