# A line from `weir retries` lacks `--daemon`

**Found by** independent testing of the operator's tools: `retries-line-drops-daemon-and-hangs`.

**How it shows.** A line from `weir retries` lacks the task's `--daemon`, and so waits for the daemon for ever.

**Cause**, from reading the code. `Launch` does not keep that flag, nor `--no-preload`, `--stop-grace` or `--will-read`.

**Fix.** The line sets the variables that stand for the first three. `--will-read` changes only how soon bytes come.

**Test.** `retries lines::a_line_does_not_wait_for_its_tasks_daemon`.
