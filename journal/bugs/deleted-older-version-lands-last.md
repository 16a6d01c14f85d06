# A deleted older version was saved over the new one

**How it showed.** 7 to 9 of 12 files in the archive were old, where the new had come by a folder's rename.

**Cause.** The two were in different shards, and nothing ordered them.

**Fix.** Directories at saved paths are numbered, and [one saver](../one-saver.md) takes a path's debts in that order.

**Cost.** `mkdir` of a saved folder takes two more log entries, and needs the first shard.

**Tests.** `saving names::a_deleted_file_does_not_land_on_one_that_came_by_a_folders_rename`.
