# Without the library, a directory's lock has a holder on each node

Two updates under `flock DIR` left a counter at 1.

**Cause.** The kernel tells a FUSE server nothing of a directory's lock.

**Fix.** While a directory is open, each use of a name by its opener or a descendant looks for a lock in `/proc/PID/fdinfo`, and takes it in the catalog first. So the updates take turns.
One that was opened as `opendir` and `fts` do, with `O_NONBLOCK`, is left alone once it has been listed, or each name in a walk of a tree would cost a look for each level.

**Test.** `handles locks::a_directorys_lock_holds_between_nodes_without_the_library` and `…_although_it_was_listed_first`, and for what is left, `a_directorys_lock_is_refused_at_once_without_the_library`.

**Open.** The `flock` call itself returns on both nodes, even with `LOCK_NB`. No fix is possible: it sends the server no request. In Linux, `fuse_dir_operations` has no `flock`, so the system call goes straight to `locks_lock_file_wait`, and cannot be refused either.
A lock that is taken on `dirfd` after `readdir` is not looked for, nor one whose holder uses only files that it has open. Of two such holders that update one file, the later gets `ESTALE`.

**Cost.** A look in `/proc` for each name that such a process uses. If another process of its task opened the directory, each name also costs a look at each of its ancestors.

**The promise check's `dirlock`.** It counts a holder from the return of `flock`, and so reports 70 to 100 pairs a run, each with a holder that has no library. Both tasks get 0.
The rule `lock` counts the same pairs from their first use of the folder, and reports none: the second waits there. Only what a holder does outside the mount, or through open files, is not kept apart.
Failing the second would fail programs whose updates take turns today, and still miss those that use no name while the first has the lock.
