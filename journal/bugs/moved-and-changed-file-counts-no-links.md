# A file that another node has moved and changed counts no links

**Open.** `fstat` on an open handle gives `st_nlink` 0, once another node has renamed its file and then written to it. A program takes it for removed. Compare `st_ino` with the path's instead.
A tester with the promise check found it in [the fix for removed files](removed-file-keeps-its-link-count-under-a-lock.md), which is kept because that bug lost updates.

**Cause.** The catalog finds a file by its generation, and the handle's is no longer any name's.

**Left to try.** Look for its inode number in the old folder, which would cover renames within one.

**Test.** `handles locks::a_file_that_another_node_has_moved_and_changed…`, which is expected to fail.
