# A killed `weir run` counted as a success

SIGTERM during the commit gave 143, yet the success was logged and the input freed. The scheduler's retry then destroyed the output.

**Cause.** `weir run` unblocked its signals when its command ended, and the server did not notice that it had gone.

**Fix.** The signals stay blocked. On a terminating one, `weir run` hangs up its half of the socket and waits for the report, which decides its status. The server fails a task whose `weir run` hangs up or dies before the end is sent to the log. SIGKILL during that last round trip still leaves a success that nobody was told of, with every output committed.

**Test.** `tasks endings::a_task_that_is_stopped_during_its_commit_keeps_its_input_or_reports_its_success`.

**Cost.** After a signal, `weir run` may wait 20 s for a server that is cut off.
