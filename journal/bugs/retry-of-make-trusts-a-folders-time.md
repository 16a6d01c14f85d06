# A retry of `make` trusts a folder's time

A rule `cal: raw` ran `cp raw cal/f; touch cal`, and its task was killed later. To the retry, `cal/f` was last night's again, but `cal` had its new time. So last night's data went on with status 0.
So it does with [a stamp that is touched before the work](retry-trusts-a-stamp-touched-before-the-work.md). A tester of ordinary programs found both.

**Cause.** [Only a file's time was taken back](retry-of-make-trusts-a-touched-stamp.md), and only if its task already had a growing file.

**Fix,** for `touch cal`. A task with files that still grow logs the folder's old time with the new. If it fails, its retry is shown the old one, until a name there comes or goes: `going_back::a_retry_does_not_trust_the_time_that_its_task_gave_to_a_folder`.

**Open in 0.8.0.** The time that a failed task gave a folder by making, renaming or removing a name in it, as with `sort raw > cal/t; mv cal/t cal/f`, does not go back, nor one that it set before it wrote anything: `folder_times::a_retry_does_not_trust_the_time_of_a_folder_in_which_its_task_made_a_name` in 0.8.0. Use a stamp file as the target.

**Left to try.** Keeping the time before a task's first change in a folder. A removal does not say whose it is. And the time must not go back past a name that stays, or `make` would skip a target that depends on the folder.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry gets `EIO` from the failed file. The test is `tasks folder_times::a_retry_does_not_trust_the_time_of_a_folder_in_which_its_task_made_a_name`.
