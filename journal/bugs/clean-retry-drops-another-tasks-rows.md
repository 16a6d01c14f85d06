# A clean retry dropped another task's SQLite rows

In WAL mode, the last task to close copied both tasks' rows into the database, removed the `-wal` file, and failed. Its retry found the database of before, and every status was 0.

**Found by** independent testing with users' programs. Reproducers: `clean-retry-drops-another-tasks-sqlite-rows`.

**Cause.** A file counted as an attempt's own if the attempt was one of its writers.

**Fix.** It counts so only if no other task has written it.

**Test.** `keeping restores::so_does_one_into_which_a_shared_file_was_moved`.
