# A disk that was known to be old voted by a bookmark that trailed

**How it showed.** In the simulator. A restored node and one that had missed only the last commit went on without the third, which had it.

**Cause.** The restored seat voted for any log that reached its bookmark, though after a crash that trails.

**Fix.** A seat whose log is behind its own bookmark gives no vote while a node that may hold a seat is silent, unless the bookmark is final.

**Tests.** The simulator's `a_disk_that_is_known_to_be_old_does_not_trust_a_bookmark_that_may_trail`.

**Cost.** Such a disk counts like an empty one: if a majority needs it, the silent node must be started or drained.
