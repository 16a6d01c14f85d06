# A clean retry cannot append its standard output to a file that its attempt failed

**How it shows.** `weir run --task a … >> out` makes `out`, and fails. The same line then fails again, although the step says `retry = "clean"`.

**Cause.** The shell opens `out` before `weir run` starts, and so before the restore. That descriptor is of the failed file.

**Open.** The descriptor would have to move to a new file after the restore. Redirect inside the task, as in `weir run … -- sh -c 'CMD >> out'`.

**Test.** `retries going_back::clean::a_retry_appends_its_standard_output_to_a_new_file`, which is expected to fail.
