# A folder's times miss some changes

A folder's rename leaves its `ctime`. A restore, or the forgetting of freed names, removes a name and leaves its `mtime`. A tool that goes by those times can miss the change.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** The times are logged with the requests that programs make in that folder, and these three are not among them. See [how the times are kept](folders-time-is-when-a-node-first-looked.md).

**Open.** Not tried. A rename would need one more entry in the folder's own shard.

**Test.** `open limits::a_folders_rename_changes_its_ctime`.
