# A line from `weir retries` lacks `--daemon`

**Found by** independent testing of the operator's tools: `retries-line-drops-daemon-and-hangs`.

**How it shows.** A line from `weir retries` lacks the task's `--daemon`, and so waits for the daemon for ever.

**Cause**, from reading the code. `Launch` does not keep that flag, nor `--no-preload`, `--stop-grace` or `--will-read`.

**Open.** No fix has been tried.

**Test.** `open commands::a_retrys_line_names_the_tasks_daemon`, which is marked as known to fail.
