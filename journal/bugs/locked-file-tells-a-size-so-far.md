# One `fcntl` lock showed a file's size so far to every task on its node

`tarfile` archived half of a file.

**Cause.** A database must be looked at before it can be locked, and any file with a record lock was taken for one.

**Fix.** Only SQLite's lock bytes and casacore's `table.lock` mark a database. Anything else waits for the commit.

**Test.** `handles sizes::a_record_lock_does_not_show_other_steps_the_size_so_far`.

A live SQLite database still shows its size so far on its node, as on a disk: to wait would keep a second connection out until the first had closed.
