# A handle read old pages under a lock, or got `ESTALE` for no need

Another reader filled the pages that a lock had dropped, and an update was lost. Alone, the same handle got `ESTALE` (`first-shared-lock-reader-gets-estale`), and `EIO` when it was opened again through `/dev/fd` to write (`reopen-through-dev-fd-fails`).

**Cause.** All readers of a committed generation share a node id, which cannot move.

**Fix.** If one task has all of its handles, the id becomes that task's own, and moves. Otherwise a lock on such a handle is refused. If the lock is on another file, the task fails as soon as old pages are read in again.

**Test.** `handles locks::pages_that_another_reader…`, `a_files_first_lock_moves_a_handle…`, and `handles names::a_file_that_is_open_to_read…`.
