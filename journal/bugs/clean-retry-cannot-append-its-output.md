# A clean retry cannot append its standard output to a file that its attempt failed

**How it shows.** `weir run --task a … >> out` makes `out`, and fails. The same line then fails again, although the step says `retry = "clean"`.

**Cause.** The shell opens `out` before `weir run` starts. So the file is the shell's, and is not restored. The retry's descriptor is of the failed file too.

**Open.** To have the command open `out` again after the restore was tried, and undone, since there is no restore. For one, the file would have to count as the task's,
but it may hold what the shell has written, as in `{ echo heading; weir run …; } >> out`. That would trade an error for a loss.
Redirect inside the task, as in `weir run … -- sh -c 'CMD >> out'`.

**Test.** `retries going_back::clean::a_retry_appends_its_standard_output_to_a_new_file`, which is expected to fail.
