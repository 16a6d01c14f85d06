# A script's background job freed an input for the task that the script became

After `job & exec weir run …`, a file that only the job had read was freed for the task's step.

**Found by** independent testing of clients. Reproducers: `earlier-child-frees-a-tasks-unread-input`.

**Cause.** A process belonged to any `weir run` among its ancestors at its first call.

**Fix.** The server notes the children that `weir run` already has before the task begins.

**Test.** `keeping successes::a_job_that_a_script_started_before_it_became_the_task_frees_nothing`.

The two tests of a lost report have a relay between `weir run` and its server. The relay connected, so `weir run` became its earlier child, and no part of the task. That connection is now made by the process that becomes `weir run`. Their assertions are unchanged.
