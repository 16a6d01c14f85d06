# A waiting reader kept its silent node from being fenced

**How it showed.** Independent testing found it with the outside check, seed 1579 on ac927c0f. A node was paused or cut off for 4 s, and all 24 repeats of its tasks waited until it was back.
On five idle servers, a repeat took 0.3 and 0.5 s. With one reader on the paused node waiting to list a ruled directory, it had not started after 5 s, both times. No answer was wrong.

**Cause.** A shard answers a [fence](../a-fence-without-an-answer.md) with "busy" while the silent node holds any lock. The one node of a step that gathers a whole directory is chosen by a lock too, though that guards no change.

**Fix.** A fence passes over that lock.

**Tests.** The outside check's rule `fence`, in the faults whose names end in `past_a_fence`.

**What is left.** A `rmdir`, and a `rename` of a folder, take locks too. One that is under way on the silent node makes every fence there wait, whichever task it belongs to.
