# A read-only query waits for the database's writer

**Found by** independent testing of real programs and schedulers: `litefs-123-read-only-query-waits-for-the-writer`.

**How it shows.** The `sqlite3` shell, or a read-only connection, waits until a writer on its node closes the database.

**Cause**, from reading the code. A read-only `open` of a growing file waits for the commit, and SQLite takes its lock only after that.

**Open.** No fix was built. To let the `open` through and hold the reads until a lock does not help, since SQLite reads the header before it locks.
To serve that read would give uncommitted bytes to any reader that takes no lock, such as `cp`, and the last commit's would hide confirmed rows from it. Either trades a wait for a wrong answer. Open the database read-write.

**Test.** `open locks::a_read_only_query_is_answered_beside_a_writer`, which is marked as known to fail.
