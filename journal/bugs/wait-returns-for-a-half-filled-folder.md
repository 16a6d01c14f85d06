# A folder that two tasks fill passed for whole after the first

Under `out/**`, `weir wait out/store` gave 0 and a listed reader took one part of two, while the step's second task was running.

**Cause.** Both went by the task that made the folder.

**Fix.** In a step with `tasks`, they also wait for the tasks that ran beside that one (core `root/steps/peers.rs`). A task of the same step does not, since two would wait for each other.

**Test.** `tasks waits::a_folders_wait_lasts_while_a_task_runs_that_ran_beside_its_maker`.

**Cost.** A reader of one task's MeasurementSet starts only when the tasks that overlapped with it have ended too.

**Open.** A task that starts after the maker has ended can still add to the folder: `a_folders_wait_lasts_for_a_task_that_starts_after_its_maker_has_ended`. Until it starts, the rules and the log are
the same as those of a night that writes one MeasurementSet for each scan. Waiting for the whole step would keep every such night from calibrating until its last scan, and from freeing anything.
A directory rule on the folder says which it is. Left to try: refusing the late task's new names once a wait has ended, as in a fired directory.
