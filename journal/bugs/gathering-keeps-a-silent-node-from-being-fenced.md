# A waiting reader kept its silent node from being fenced

**How it showed.** Independent testing found it with the outside check, seed 1579 on ac927c0f. A node was paused or cut off for 4 s, and all 24 repeats of its tasks waited until it was back.
On five idle servers, a repeat took 0.3 and 0.5 s. With one reader on the paused node waiting to list a ruled directory, it had not started after 5 s, both times. No answer was wrong.

**Cause.** A shard answers a [fence](../a-fence-without-an-answer.md) with "busy" while the silent node holds any lock. The one node of a step that gathers a whole directory is chosen by a lock too, though that guards no change.

**Fix.** A fence passes over that lock.

**Tests.** The outside check's rule `fence`, in the faults whose names end in `past_a_fence`.

**Other tasks' locks** had the same effect, as did those that a `rmdir` or a folder's `rename` takes. Now 16 bits of a lock's id tell which task asked for it, which needs no new record.
An attempt of `weir work` waits only for its own. Another task also waits for any lock on a file, since its shell may have taken that for it, as `flock 9` does. Two tasks that share those bits cost a wait, and never a wrong answer.
The core's `it_waits_for_its_own_tasks_locks_…` tests that.

**What is left.** A rename between two shards that is under way on the silent node still makes every fence there wait.
