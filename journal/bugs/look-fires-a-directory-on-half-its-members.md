# Anybody's look fired a directory on half of its members

**Found by** independent testing of the core: `look-fires-a-directory-on-half-its-members`.

**How it showed.** A directory had a count with `matching`, or an `after` rule, and its members had no rule. A task closed their headers, and appended their bodies later.
An operator's `head` in between committed the headers. The directory fired, and its reader gave 0 with them.

**Cause.** A file with no rule commits for whoever waits for it. The log noted that [only in a store](look-commits-half-a-stores-file.md).

**Fix.** It is noted for such members too, so the directory's reader waits for the writing task when it opens one, and gets `EIO` if that fails.
To withhold the commit was turned down, since a look would then wait for a task that may run all night. So the directory still fires, and `weir wait` gives 0, as it does for the member itself.

**Cost.** One more entry in the log for each such commit, and a request to the root group for each of the reader's opens of that file.
A reader that a writing task starts and waits for cannot read that task's members, unless they have `commit = "close"` or are kept under a lock.

**After the fix.** Independent testing found that a third step's log in the directory then held its reader. So only the files of the rule's `writer` are noted.

**Open.** Any other step's member can still be read as half, as can any under a rule with no `writer`. So can one that the reader locks through a read-write handle (`lock-shows-half-by-two-more-routes`), which `open firing` shows.
To wait there would hold a reader that shares a database with a running writer, so it was not built.

**Test.** `firing members::a_third_steps_log_that_a_look_has_committed_holds_no_reader_of_its_directory` and `firing members::a_member_that_a_look_has_committed_reaches_its_reader_only_with_its_tasks_success`.
