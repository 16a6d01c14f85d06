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

**The second fix.** Another step's member could still be read as half, and so could one that the reader locked through a read-write handle. Since 0.12.0 [no look commits a file in a ruled directory](../declared-dependencies.md), and nothing is noted.

**Test.** `firing members::no_look_commits_a_member_of_any_step_before_its_task_has_succeeded`.
