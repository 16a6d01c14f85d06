# A lock's holder was told a size that trailed

`test -s count` under `flock` saw 0, and 1 replaced 42.

**Cause.** Other tasks of the writing step were given the size so far, from their node's view.

**Fix.** A task that holds a lock is given the size that the file's home has. Waiting for the commit would have made HDF5's writers, which always hold a lock, wait for each other.

**Test.** `handles sizes::a_locks_holder_is_not_told_the_size_so_far`.

**Cost.** A round trip for each such `stat`.
