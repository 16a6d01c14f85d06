# An input on a task's standard input was never freed

`weir run --step r -- md5sum < raw/1` read all of an `"until-read"` file and gave 0, and the file stayed. A tester of ordinary programs found it.

**Cause.** A handle's reads counted for the task that opened it. The shell had done that, before the task began.

**Fix.** A task takes over the handle of its standard input as it starts, if `weir run` or its parent opened that. Only the task's own reads count: a review showed a script's read freeing the file, as `scripts-own-read-of-a-tasks-input-frees-it`.

**Test.** `tasks freeing::a_tasks_standard_input_is_freed_if_it_is_read_through`, `a_scripts_own_read_of_its_tasks_standard_input_frees_nothing`.

**Cost.** Such an input passes through the page cache, so it is read a page at a time. If another program on the node reads it meanwhile, it may stay.
