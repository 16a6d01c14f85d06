# A fired directory denied names that could still come

A listed reader got `ENOENT` for a member that a repeat had removed and was about to write again, and for a folder that a later step was still to make in the scan. It went on without them, with status 0.

**Found** by independent testing of the pipeline file's rules (`removed-member-is-called-missing.sh`, `fired-directory-denies-a-later-steps-folder.sh`).

**Cause.** The wait denied every counted name of a fired directory. The shard lets both of these in.

**Fix.** While a member is missing, such a look gives `EIO`, as the listing does. The wait and the shard share `Pipeline::admits_folder`.

**After the fix.** Independent testing of the fix (`look-in-a-fired-scan-waits-for-the-step.sh`) showed that under `**/*.vis` every optional file in a fired scan was awaited as a possible folder. Only a rule that singles the name out now has that effect.

**Test.** `firing members::a_member_that_a_repeat_has_removed_is_not_called_missing` and `a_fired_directory_does_not_deny_a_folder_that_can_still_be_made_in_it`.
