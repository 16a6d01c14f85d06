# A repeat makes up a count of closes

**Found by** independent testing of the pipeline file's rules: `repeat-makes-up-a-count-of-closes`.

**How it shows.** Under `closes = 2`, a task and its repeat make up the count, so the file commits without the second task's part.

**Cause**, from reading the code. The count outlasts both the run that a repeat has replaced and a truncation to nothing. It could be kept by task.

**Open.** No fix has been tried.

**Test.** `open commits::a_task_and_its_repeat_count_as_one_close`, which is marked as known to fail.
