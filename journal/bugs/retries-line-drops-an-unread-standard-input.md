# A retry's line dropped an input that its task had yet to read

**Found by** independent testing of the operator's tools: `retries-line-drops-an-unread-standard-input`, `retries-line-drops-a-device-or-descriptor`.

**How it showed.** `weir run … < FILE` failed before it read `FILE`. Its line from `weir retries` read `/dev/null`, committed an empty result, and freed its input. So it did for a here-document, and for `< /dev/urandom`.

**Cause.** An input that a failed task had not moved was taken for one that it does not need. That was meant for the list of a `while read` loop. Every device passed for no input.

**Fix.** An unread input is left out only if it is a file that had been read from before, or a pipe that the task's caller has too. Only `/dev/null` and a terminal pass for no input.

**What failed.** The first version asked that the caller still have the file too, so every line refused after `while read …; do weir run … & done < list` (`background-loops-retries-refuse-for-its-list`). `a_line_does_not_need_the_list_of_a_loop_that_had_ended_before_its_task_began` covers that.

**Cost.** A line refuses for a here-document or a pipe of the task's own, even if its program never reads one.

**Second fix.** A pipe that a script shares with its task, as in `cmd | ./wrapper`, looks just like the list of `ls | while read`. A descriptor above 2 may be an input, or only a launcher's.
A line now refuses for both, unless the operator gives [`--ignore-pipes`](retries-line-drops-its-callers-pipe.md). A descriptor counts if it only reads, and from a pipe or a file with bytes, so the lock file of `flock` and the tokens of `make` do not.

**Limit.** A repeat that writes to a descriptor which it lacks gets `EBADF`.

**Tests.** `retries lines::a_line_has_the_file_or_device_that_its_task_had_yet_to_read`, `a_line_refuses_to_run_without_what_the_task_read_from_a_pipe` and `a_line_has_or_needs_every_input_of_its_task`.
