# A lock showed half of a rewrite that was made under none

**How it showed.** A tester with the promise check had a task open a file, and another on its node begin to rewrite it with no lock. The first took a shared `flock`, read half and an end-of-file, and exited 0.

**Cause.** A lock moved its handle to whatever generation grew on its node, as it must for one that the last holder has written.

**Fix.** A shared lock moves handles that only read to the last commit instead, if the growing generation has never been written under a lock. They do not wait for it, since a lock file that others open with `>` grows so for as long as they run.

A new `open` by a task that holds only shared `flock`s waits for such a generation's commit, once it has bytes.

**Test.** `handles locks::a_shared_lock_…`. `an_exclusive_lock_does_not_show_a_rewrite…` is expected to fail.

**Open.** The holder still sees such a rewrite as a disk would show it: if its lock is exclusive, if it opens the file under a record lock or before the rewrite's first byte, or through a handle that a lock has moved before the rewrite begins.
Have the writer take the lock too, or rename a new file into place.

Left to try: the same test for an exclusive lock, and in `Handle::joined`. Both risk old bytes under a lock, for a writer that fills a file first and locks it afterwards.
