# `fstat` misses a time that its own task has set

**Found by** independent testing of the clients: `fstat-misses-its-own-tasks-set-time`.

**How it showed.** One task, no fault, and `commit = "close"`. It creates `f`, writes a byte, opens `f` read-only too, and closes the writing handle. A second later it calls `futimens` on the reading handle, which gives 0.
`fstat` on that same handle, 1.5 s later, still gives the time of the write. It passes if the reading handle is opened after the close. A random test met it on Linux 6.1 too. This is a small one.

**The promise.** K9: otherwise the mount behaves like a disk.

**The cause** (from reading). The handle's content stays `Content::Growing` after the commit, so `stat_open` (`weir-mount/src/calls/stat/getattr.rs:86`) lays the growing file's time over the entry's (`calls/stat/attributes.rs:93`).
`set_meta` no longer finds that growing file.

**Fix.** Once the log has the commit, `fstat` gives the log's times.

**Cost.** None.

**Test.** `calls older::a_handle_from_before_the_commit_shows_a_time_that_is_set`.
