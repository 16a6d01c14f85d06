# Some of weir's errors failed no task

Reproducers: `stale-read-fails-no-task`, `busy-stat-loses-update`, `stat-under-a-lock-denies-a-file`, `refused-write-after-bytes-rule-fails-nothing`.

**How it showed.** A counter went from 42 to 1, `os.path.exists` denied a file, and a header was missing, all with status 0.

**Cause.** A list of five errnos decided which errors fail a task. `ESTALE` from the GETATTR before a cached read and `EBUSY` from `stat` were not on it, and a write refused after the commit had no file left to fail.

**Fix.** `Why::harm` is an exhaustive match. Only a disk's own answers, an input that is rightly absent, an unsupported call and `EBUSY` from `open` fail nothing.

**Test.** `commits errors`.

**Cost.** A rename that gets `EBUSY` or `EFBIG` fails its task. Failing on `stat`'s `EBUSY` also failed SQLite's readers beside another node's open transaction, so under a record lock a `-journal` or `-wal` shows its size so far, as on a disk: `sqlites_look_at_another_nodes_journals_fails_no_task`.
