# A read-only query waits for the database's writer

**Found by** independent testing of real programs and schedulers: `litefs-123-read-only-query-waits-for-the-writer`.

**How it shows.** The `sqlite3` shell, or a read-only connection, waits until a writer on its node closes the database.

**Cause**, from reading the code. A read-only `open` of a growing file waits for the commit, and SQLite takes its lock only after that. The place of the wait was not traced.

**Open.** No fix has been tried.

**Test.** `open locks::a_read_only_query_is_answered_beside_a_writer`, which is marked as known to fail.
