# A failed read of `/proc` cleared a lost lock's child

**How it showed.** The server had no descriptor to spare at a child's first call after a pause. The child then wrote over the next holder's update.

**Cause.** The walk to its parents ended early, and the server remembered that it was under no lock.

**Fix.** The child [carries the mark itself](restart-frees-a-lock-unknown-to-its-holder.md), and `prlimit` reads that with no descriptor.

**Test.** `handles lost_locks::a_lost_locks_child_is_refused_although…`.

**Cost.** None.
