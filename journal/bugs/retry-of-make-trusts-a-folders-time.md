# A retry of `make` trusts a folder's time

A rule `cal: raw` ran `cp raw cal/f; touch cal`, and its task was killed later. To the retry, `cal/f` was last night's again, but `cal` had its new time. So last night's data went on with status 0.
So it did with a stamp that was touched before the work. A tester of ordinary programs found both.

**Cause.** [Only a file's time was taken back](retry-of-make-trusts-a-touched-stamp.md), and only if its task already had a growing file.

**Fix,** for the stamp. Its old time is logged unless all of the task's work has committed by then: `tasks going_back::a_retry_does_not_trust_a_stamp_that_its_task_touched_before_the_work`. That costs two log entries for each such change.

**Open.** A folder's time does not go back: `a_retry_does_not_trust_the_time_that_its_task_gave_to_a_folder`, which is expected to fail. Use a stamp file as the target.

**Left to try.** Logging a folder's time before a task's first change in it. Other tasks change that time too, so it must go back only if they have not.
