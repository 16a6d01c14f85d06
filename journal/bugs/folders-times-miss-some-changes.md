# A folder's times miss some changes

A folder's rename left its `ctime`. The forgetting of freed names leaves its `mtime`. A tool that goes by those times can miss the change.

**Found by** an audit of the limits that the manual and the journal admitted. It also named restores, but those do set the time: a test that was written to show otherwise passed.

**Cause.** A rename dated only files, and a leader forgets names with no request that has a time. See [how the times are kept](folders-time-is-when-a-node-first-looked.md).

**Fix.** From level 12, a rename sets the `ctime` of a folder's entry, as `chmod` does.

**Cost.** A folder that has not changed since before log format 8 then shows the `mtime` of its `mkdir`, as it does after a `chmod`.

**Open.** Forgetting still leaves the `mtime`, and to move it would not be safe: `make` would take the folder for a newer input, and write over good results from files that have been freed.

**Tests.** `tasks folder_times::a_folders_rename_changes_its_ctime_and_not_its_mtime`. What is left has no test. One that fills a catalog was written, but never ran to its end on the loaded machine, and so was left out.
