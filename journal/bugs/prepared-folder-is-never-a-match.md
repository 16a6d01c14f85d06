# A folder that the step's setup task had made was no match

**Found by** independent testing of the core: `prepared-folder-is-never-a-match`.

**How it showed.** The workers ran nothing, and exited 0.

**Cause.** The scout took every task of the step for an attempt.

**Fix.** The queue keeps when its first worker came, and the keys of up to 16,384 other tasks since. The scout asks it about each maker.
A task whose id is a match counts as an attempt even so, or the output of a trial by hand would be worked on. The scout must have come by that match already, as it has if the two lie in one folder.
Independent testing found that the first version lacked this (`own-output-folder-becomes-a-match`): workers on `d/*.ms` also calibrated a trial's `d/a-cal.ms`, and exited 0.

**Cost.** One question in each round for each of the step's tasks that has made a folder or a link that matches. A queue from 0.10.0 takes its earlier tasks for attempts.

**Test.** `keeping matches::a_folder_that_another_task_of_the_step_has_made_is_a_match` and `the_folder_of_a_run_by_hand_before_any_worker_is_no_match`.
