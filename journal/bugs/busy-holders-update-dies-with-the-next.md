# A lock holder's closed update was lost with the next holder

**How it showed.** The promise check's rule `append`, on a busy machine. A task appended under `flock`, closed the file and got 0. The next holder was killed, and `weir salvage --restore` brought back a version without that append.

**Cause.** A closed file with no rule is to commit before the next holder writes it. But while a reader waits, a commit is held back until the process that closed it has gone on, and the next holder did not wait for that. It joined the same generation.

**Fix.** It waits until the file has committed, failed or been opened again, also under `"close"`. After 30 s, which only a hidden exit status can cause, it gets `EBUSY`.

**Test.** `handles locks::the_next_holders_death_leaves_a_busy_writers_update_committed`.

**Cost.** The next holder's first use waits until the last has slept, ended or worked for 0.3 s, and 10 s at most.
