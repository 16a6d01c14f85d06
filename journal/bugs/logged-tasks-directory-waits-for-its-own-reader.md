# A logged task's directory waited for its own reader

**Found by** independent testing of the fixes: `logged-tasks-directory-waits-for-its-own-reader`.

**How it showed.** A task printed to its job's log in the mount, filled an `"exit"` directory, and left a file under `after`. That file's flag had no rule, and the directory's reader was to write it.
The reader hung. It had succeeded before a logged task's own files held its directories.

**Cause**, from reading the code. It is that of [an open bug](exit-directory-waits-for-its-own-reader.md), from which tasks with such a log had been spared.

**Open.** Give the flag a rule, with its `writer`. `open firing::a_logged_tasks_directory_does_not_wait_for_a_flag_from_its_reader` shows it.

The fix that brought this was kept, since it ends a wrong answer.
