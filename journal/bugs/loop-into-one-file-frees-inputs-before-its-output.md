# A loop of tasks with one output frees its inputs too soon

**Open.** `for i in 1 2 3; do weir run --step sum -- cat raw/$i; done > all` frees each `"until-read"` input but the first while `all` still grows. If the script or its node then dies, `all` fails, and those inputs are lost.
A review of [the fix for redirected outputs](redirected-output-fails-after-its-input-is-freed.md) found it.

**Cause.** Only the first task that writes to an inherited file waits for its commit. To hold them all was tried: a job's log, which gets the same calls, then kept every input and stalled the night.

**To avoid it,** give `all` a rule whose `writer` is that step, or run the loop inside one task.

**Left to try.** Hold every task's inputs, and spare only a file that is also its standard error, as a log mostly is.

**Test.** `tasks freeing::a_loop_of_tasks_keeps_its_inputs_until_their_one_output_commits`, which is expected to fail. A fix must also pass `endings::a_jobs_log_does_not_keep_the_inputs_of_its_tasks`, whose log takes only standard output today.
