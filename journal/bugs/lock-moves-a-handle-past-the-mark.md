# A lock moved a handle to a marked version without its mark

A task kept a file or an SQLite database open while another rewrote it from a short scan. It then took a lock and read the new version, and its output was saved as whole.

**Found** by independent testing against a record of requests, and of the workers (`lock-moves-a-handle-past-the-mark.sh`, `open-database-passes-no-mark.sh`, `wal-database-loses-a-short-scans-mark.sh`).

**Cause.** Only `open` noted an input. A lock gives a handle another generation, and so does a write by another task that shares the file.

**Fix.** A lock notes the generation for each task that reads through the handle, before it moves the handle. `OpenFile::move_to` makes those tasks followers of any growing generation, whoever calls it.

Such a move is not noted for `keep = { until }`. A lock moves all of a task's handles, also those that it never reads again, so that would free unread versions.

**Test.** `firing marks::a_lock_that_moves_a_handle_to_a_marked_version_passes_the_mark_on` and `an_open_database_passes_on_the_mark_of_a_later_version`. WAL mode has `a_database_gets_the_mark_of_rows_that_another_task_has_left_in_its_write_ahead_log`.
