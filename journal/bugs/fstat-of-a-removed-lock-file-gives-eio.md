# `fstat` of a removed lock file gave `EIO`

**Found by** independent testing, once. It repeats within a second if two steps on one node take turns to create, lock and remove a file that they open read-write.

**How it showed.** The next holder called `fstat`, to learn whether the file still had its name. It got `EIO`, and its task failed.

**Cause.** It had opened the file before its maker locked it, so its handle was to wait for the commit. The removal came first, and such a handle has no size to give.

**Fix.** A lock leaves that handle behind, as it does if another node has removed the file. `fstat` then shows no links, and a read gets `ESTALE`.

**Cost.** None.

**Test.** `calls locks::the_next_holder_of_a_lock_file_learns_that_it_was_removed_before_its_commit`.
