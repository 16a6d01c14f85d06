# A retry of `make` trusted a stamp that its failed task had touched

`make` ran `cp src result; touch stamp`, and its task then failed. To the retry, `result` was last night's again, but `stamp` had its new time. So last night's data went on with status 0. A tester of ordinary programs found it.

**Cause.** A committed file's time is logged at once, and was not taken back.

**Fix.** A task with files that still grow first logs the old time. Its retry is shown that, and everyone else the new one. The task's success clears the record.
To start a new generation instead would make a heartbeat or a lock file fail with one task, and busy for all other nodes.

**Test.** `tasks going_back::a_retry_does_not_find_the_time_that_its_task_gave_to_a_stamp`.

**Cost.** Two more log entries for such a change of time. One stored field and two log entries are new.
