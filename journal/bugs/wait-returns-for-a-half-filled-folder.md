# A folder that two tasks fill passed for whole after the first

Under `out/**`, `weir wait out/store` gave 0 and a listed reader took one part of two, while the step's second task was running.

**Cause.** Both went by the task that made the folder.

**Fix.** In a step with `tasks`, they also wait for the tasks that ran beside that one (core `root/steps/peers.rs`), and for any that has written there. A task of the same step does not, since two would wait for each other.

That left a task which starts after the maker has ended. Waiting for the whole step would keep a night of one MeasurementSet for each scan from calibrating until its last scan. So the folder is
[sealed](../when-a-listing-ends.md), and the late task's new names are refused. A folder that all the step's tasks share, such as `out` itself, is waited for until the step ends.

**Cost.** A reader of one task's MeasurementSet starts only when the tasks that overlapped with it have ended too. A seal is one log entry. A script that waits for a folder between two tasks that both fill it gets an error, or waits, until the folder has a directory rule.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). There are no seals. The wait lasts until the step has succeeded, or a directory above has fired.

**Test.** `readers listings::a_late_task_adds_to_a_folder_whose_maker_has_ended`.
