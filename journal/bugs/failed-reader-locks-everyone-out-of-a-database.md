# A failed reader locks everyone out of a database

**Found by** independent testing of real programs and schedulers: `failed-reader-locks-everyone-out-of-a-database`.

**How it shows.** After a task that only read a SQLite database in WAL mode has failed, others get I/O errors until its `-wal` and `-shm` files are removed.

**Cause**, from reading the code. The reader made those two files, so they fail with it, and SQLite cannot open a failed one.

**Open.** No fix has been tried.

**Test.** `open locks::a_database_in_wal_mode_can_be_read_after_a_reader_has_failed`, which is marked as known to fail.
