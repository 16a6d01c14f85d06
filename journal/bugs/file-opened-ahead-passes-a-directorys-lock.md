# A file that was opened ahead was read in spite of a directory's lock

**How it showed.** A task listed a directory, and then took `flock` on it by a raw system call while a writer on another node held that lock. Its next `open` did not wait, and gave the bytes from before the writer's change. No release had this.

**Cause.** The kernel tells a server nothing of a directory's `flock`. If the library has not seen the call, the server finds the lock at its holder's next lookup. A file that is [taken from the shelf](../opening-ahead.md) needs no lookup.

**Fix.** A task takes nothing while it has a directory open that may be locked unseen. The server pauses the shelf before it answers the OPENDIR, and resumes it when it stops looking for that lock.

**Test.** `handles shelf::a_directory_lock_that_the_library_has_not_seen_still_guards_the_files`.

**Cost.** A task that keeps any of the mount's directories open, other than one that `opendir` has opened and listed, opens its files through the mount meanwhile.
