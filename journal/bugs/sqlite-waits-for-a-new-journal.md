# SQLite hung in `stat` of its journal, on one node

Four steps that shared a database with `journal_mode=truncate` stopped in 4 of 25 runs.

**Cause.** A generation is in the catalog a moment before it is known to be written under the database's lock. A reader that looked just then waited for the commit, with the shared lock that kept the writer from finishing.

**Fix.** A task with a record lock beside a journal is told its size so far wherever it grows, and so for a `-wal` file.

**Test.** `handles locks::a_shared_locks_holder_does_not_wait_for_a_journal_that_has_just_begun`.
