# A retry's line refuses for a script's log outside the mount

A script's standard output was a file on an ordinary disk, still empty when a task started. The task was lost, and the script printed more. The task's line from `weir retries` then refused with `--needs stdout`. 0.10.0 ran it.

**Found by** running the reproducers of bugs that earlier releases had fixed: `retries-fail-after-drain`. It passes if the script prints into a pipe.

**Cause**, from reading. The file looks like the task's own `> FILE`. Since [lines restore their streams](retries-line-drops-streams-and-variables.md), one refuses where that would replace bytes that may be another's.

**Fix.** A file that has both of the caller's outputs is a log, wherever the task's own errors go. Its line adds to it, as that of any later task of the script does. That replaces nothing, and drops nothing.

**Cost.** None. A line still refuses if the script had sent only its standard output there, since that looks just like dash's `weir run … > FILE`.

**Test.** `retries lines::a_line_adds_to_a_scripts_log_that_was_empty_at_its_tasks_start`.
