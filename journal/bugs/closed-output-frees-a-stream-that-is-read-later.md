# A closed output freed a stream that its task read to the end later

**Found by** independent testing of freeing, as a lead. The test below repeated it.

**How it showed.** Under `keep = { until = … }`, a task made its output from the start of a growing input, closed it, and then read the rest. The output committed with the task, and the whole input was freed.

**Cause.** An open was compared with the output's close, but how far it had read was looked at only at the commit.

**Fix.** Each close of an output notes how far the task's growing inputs have been read. What is read after that counts as a later open.

**Test.** `keeping until::a_closed_output_does_not_free_a_stream_that_its_task_reads_to_the_end_later`, which failed without the fix.

**Cost.** Each close looks at the growing inputs that its task has open. Such an input stays, and status lists it.
