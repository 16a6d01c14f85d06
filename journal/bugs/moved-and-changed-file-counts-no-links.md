# A file that another node had moved and changed counted no links

**How it showed.** `fstat` on an open handle gave `st_nlink` 0, once another node had renamed its file and written to it. A lock also left the handle on the old bytes.
A tester with the promise check found the first in [the fix for removed files](removed-file-keeps-its-link-count-under-a-lock.md).

**Cause.** The catalog found a file only by its generation, and the handle's was no longer any name's.

**Fix.** The mount looks for the inode in the old folder. If a rename has crossed that folder since, it asks every shard, and each keeps an index of the files in such folders. A lock on the file then moves the handle to the new name's generation.
It does not if that is only the copy which a rename makes for another rule, since the lock would wait for the mover's exit.

**Test.** `handles locks::a_file_that_another_node_has_moved_and_changed…` and `a_lock_follows_a_file_that_another_node_has_renamed…`.

A lock on another file follows it too, and the handle then gives the new bytes or `ESTALE`: `older::a_lock_on_another_file_leaves_no_handle…`.

**Trade-off.** That was once undone, because a reader of a rotated log then gets `ESTALE` after any unrelated lock. The kernel does not say which files a lock guards, and
moving the handle instead would give such a reader two generations. [The error is the lesser harm](../older-handles.md#moved-files).

**Cost.** One more question in protocol 8. The first `fstat` or lock after another node has moved or removed an open file reads its folder's view, and may wait for all shards.
A voter keeps a second copy of each file's name in folders that renames cross. None of this was measured.
