# A logged task's directory waited for its own reader

**Found by** independent testing of the fixes: `logged-tasks-directory-waits-for-its-own-reader`.

**How it showed.** A task printed to its job's log in the mount, filled an `"exit"` directory, and left a file under `after`. That file's flag had no rule, and the directory's reader was to write it.
The reader hung. It had succeeded before a logged task's own files held its directories.

**Cause**, from reading the code. It is that of [another bug](exit-directory-waits-for-its-own-reader.md), from which tasks with such a log had been spared.

**Fix.** [Dependencies are declared](../declared-dependencies.md): the flag needs a rule with its `writer`, and the circle that this shows is refused.

**Test.** `a_file_may_not_wait_for_what_needs_its_steps_exit_directory` and `what_after_or_until_names_needs_a_rule_with_a_writer`, in the rules' tests.
