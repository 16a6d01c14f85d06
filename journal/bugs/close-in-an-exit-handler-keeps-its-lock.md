# A close in an exit handler keeps its lock

**Found by** independent testing of the library and the mount: `close-in-an-exit-handler-keeps-its-lock`.

**How it shows.** After `exit(1)` the library keeps closed descriptors open, so an exit handler that takes the same `flock` twice waits for ever.

**Cause.** The library kept a copy of each descriptor, so that its file would fail with the process, and the copy held the lock.

**Fix.** The library tells the server that the process is leaving, and lets the `close` happen. The file is then in doubt until the status is known, as for a process whose end is hidden.
To fail it at once would give the next handler `EIO`. To unlock in the library would take the lock from a parent that shares the descriptor. A server of 0.10.0 still gets the copy.

**Cost.** One more request for each `close` after a failing `exit`. Where the kernel keeps no status, as for a shell's child on Linux 6.1, the file fails at its task's end and not at the process's.

**Test.** `calls locks::a_close_in_an_exit_handler_frees_its_lock_and_commits_nothing`.
