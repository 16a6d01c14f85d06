# A lock showed half of a rewrite that was made under none

**How it showed.** A tester with the promise check had a task open a file, and another on its node begin to rewrite it with no lock. The first took a shared `flock`, read half and an end-of-file, and exited 0.

**Cause.** A lock moved its handle to whatever generation grew on its node, as it must for one that the last holder has written.

**Open.** A lock's holder sees such a rewrite as a disk would show it. Have the writer take the lock too, or rename a new file into place.

**Failed attempt.** A shared lock gave the last commit instead, if the growing generation had never been written under a lock. A review found that a reader then missed, with status 0, what Python writes when it closes a file just after unlocking it.
It also missed appends under a shared lock, or under one that another process held. All are right on a disk, so the attempt was undone.

**Left to try.** The same, only if nobody else has ever locked the file on this node, and only while it is open. The kernel reports a close late, so the reader would have to wait for that report.

**Test.** `handles locks::a_lock_does_not_show_a_rewrite_under_no_lock`, which is expected to fail. `a_shared_lock_shows_what_a_holder_wrote_as_it_closed_the_file` fails with the attempt.
