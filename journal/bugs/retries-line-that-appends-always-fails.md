# A line from `weir retries` that appends got `EIO`

**How it showed.** `weir run … >> log` printed a line and failed, which failed `log`. Its line from `weir retries` then got `EIO` from the shell, with no word on why. A tester of the operator's commands found it.

**Cause.** The shell opens the file before the retry begins, and only a task's own retry sees a failed file as it was.

**Fix.** The line refuses with `--needs stdout`, and says to restore or accept the file first. It cannot do that by itself: the catalog does not know whose bytes are in a file that a shell opened, and they may be those of tasks that succeeded.
Without the redirection, as in 0.4.0, the task would succeed and free its inputs with its output lost.

**Test.** `retries shared_output::a_line_that_would_append_to_a_failed_file_says_how_to_mend_it`.
