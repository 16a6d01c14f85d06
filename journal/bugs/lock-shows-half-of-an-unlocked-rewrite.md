# A lock showed half of a rewrite that was made under none

**How it showed.** A tester with the promise check had a task open a file, and another on its node begin to rewrite it with no lock. The first took a shared `flock`, read half and an end-of-file, and exited 0.

**Cause.** A lock moved its handle to whatever generation grew on its node, as it must for one that the last holder has written.

**As on a disk.** A lock's holder sees such a rewrite as a disk would show it. Have the writer take the lock too, or rename a new file into place.

**Failed attempt.** A shared lock gave the last commit instead, if the growing generation had never been written under a lock. A review found that a reader then missed, with status 0, what Python writes when it closes a file just after unlocking it.
It also missed appends under a shared lock, or under one that another process held. All are right on a disk, so the attempt was undone.

**Second failed attempt.** The same, only while the writer had the file open, had taken no lock, and nobody else had locked the file on that node. It mended the marked test, and kept what Python writes as it closes.
But a holder then read the old bytes in place of what its helper had written under its lock, so it was undone too.

**No fix is possible.** In both of these a task with no lock empties the file and writes, a second locks it, the first writes more, and the second reads:

| History | Right answer |
|---|---|
| The first is a helper that writes for the holder | All the bytes, as on a disk |
| The first is halfway through a rewrite of its own | The last commit, a wait or an error |

They send the same requests. The last commit is a wrong answer in the first, and a wait or an error stops a pipeline that is right on a disk.

**Test.** `commits declared::a_lock_does_not_guard_against_a_writer_that_takes_none_but_a_rule_does`, beside a plain folder. In `handles locks`, `a_shared_lock_shows_what_a_holder_wrote_as_it_closed_the_file` fails with the first attempt, and `a_lock_shows_what_a_helper_that_takes_none…` with the second.
