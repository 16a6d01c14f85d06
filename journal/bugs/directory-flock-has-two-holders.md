# Without the library, a directory's lock has a holder on each node

Two updates under `flock DIR` left a counter at 1.

**Cause.** The kernel tells a FUSE server nothing of a directory's lock.

**Fix.** While a directory is open and not listed, each use of a name by its opener or a descendant looks for a lock in `/proc/PID/fdinfo`, and takes it in the catalog first. So the updates take turns.

**Test.** `handles locks::a_directorys_lock_holds_between_nodes_without_the_library`, and for what is left, `a_directorys_lock_is_refused_at_once_without_the_library`.

**Open.** The `flock` call itself returns on both nodes, even with `LOCK_NB`. No fix is possible: it sends the server no request. A lock that is taken after its descriptor has been listed is not looked for, nor one whose holder uses only files that it has open.

**Cost.** A look in `/proc` for each name that such a process uses.
