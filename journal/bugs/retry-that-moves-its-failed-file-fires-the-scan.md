# A retry after its step's end fired the scan without its file

**Found by** independent testing of 0.11.0: `retry-that-moves-its-failed-file-fires-the-scan`.

**How it showed.** After `weir finish`, only a failed member kept an `"exit"` directory from firing. Its retry moved that aside, the directory fired, the retry got `EPERM`, and the reader listed the scan short with status 0.

**Cause.** The step's success was taken to speak for a task that began after it. So an `rm` did the same, and so did a member under `"close"` that was written again ahead of a new one.

**Fix.** A task of the writer step holds such a directory until it has succeeded, if it changes it and began after the step's success, or removes a name after it. If it fails, readers get `EIO` until a retry has succeeded or `weir expect`.

Holding for every failed member that is taken away, as under `after`, was turned down. The operator's `weir rm` before `weir finish` already says to go on without it.

**Cost.** One entry in the log for such a task. Tasks before the step's end pay nothing.

**Tests.** In `firing members`: `a_retry_after_its_steps_end_holds_an_exit_directory_until_it_has_succeeded` and `its_readers_get_an_error_if_that_retry_fails_until_the_operator_goes_on`.
