# A `weir run` that refused to start committed its output empty

Under dash, `weir run --node typo … > OUT` gave 125, and `OUT` committed with no bytes. Under `any_version` that freed the unread input.

**Found by** independent testing of the operator's tools. Reproducer: `refused-run-commits-an-empty-output`.

**Cause.** dash holds the file itself, and closes it well. `weir run` ties the file to its own status, but did so only after it had checked its flags and reached its server.

**Fix.** It does so before anything else, also when its command line cannot be parsed.

**Test.** `keeping loops::a_task_that_is_refused_at_once_fails_the_file_that_dash_has_opened_for_it`, which failed without the fix.

**Cost.** One `fstatfs` for each task. A standard output in another FUSE file system gets one `ioctl` that it does not know.
