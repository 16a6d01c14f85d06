# A lock left a view as it was

With a link just cut, an update under `flock` was lost: in a shell outside `weir run`, and on a lock file that each holder removes (`fresh-lock-file-shows-old-data`).

**Cause.** A lock renewed only its caller's views, and only if the file had had a rival lock.

**Fix.** Every lock that goes to the log renews the views of its caller and its handle's opener, and outside `weir run` those of every such process on the node.

**Test.** `handles as_root::a_lock_…`.

**Cost.** After each such lock, a round trip for each directory that the task uses.
