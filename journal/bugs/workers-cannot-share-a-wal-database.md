# Workers cannot share a database in WAL mode

**Found by** independent testing of real programs and schedulers: `nix-177-workers-cannot-read-a-wal-database`.

**How it shows.** Attempts of `weir work` that query one SQLite database in WAL mode at once fail each other, and later readers too.

**Cause**, from reading the code. SQLite's readers all write the `-shm` file, and a second attempt that joins a growing file fails it. That file should be one node's scratch, and no task's output.

**Open.** No fix was built. Only its name tells that file from an output, which an attempt must write alone so that its retry can take it back. Give a database that workers read a rollback journal.

**Test.** `open locks::two_attempts_query_a_database_in_wal_mode_at_once`, which is marked as known to fail.
