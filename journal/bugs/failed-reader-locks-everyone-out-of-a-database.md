# A failed reader locks everyone out of a database

**Found by** independent testing of real programs and schedulers: `failed-reader-locks-everyone-out-of-a-database`.

**How it shows.** After a task that only read a SQLite database in WAL mode has failed, others get I/O errors until its `-wal` and `-shm` files are removed.

**Cause**, from reading the code. The reader made those two files, so they fail with it, and SQLite cannot open a failed one.

**Open.** No fix was built. A failed writer leaves the same two files, and then the error is what keeps a reader from a database that lacks its log's rows.
Only their names and contents tell the two cases apart, and weir would have to know SQLite's formats to trust them.

**Test.** `open locks::a_database_in_wal_mode_can_be_read_after_a_reader_has_failed`, which is marked as known to fail.
