# A read past the end gives `EINVAL`

**Found by** independent testing of the clients: `read-past-the-end-gives-einval`.

**How it showed.** No rules, no fault. `list` is committed with 48 KB. One task opens it read-only and reads 20,000 bytes, writes the file afresh with two bytes, and reads on through the first handle.
That `read` gives `EINVAL`, where a disk gives 0. Bash's `while read …; done <list` prints "read error: Invalid argument". `copy_file_range` does the same, and so does a seek past the end with no truncation.
It passes if the position is 100. The error is visible, so this is a small one.

**The promise.** J8: the handle gives the new bytes or `ESTALE`. K9.

**The cause** (from reading). Such a handle goes through the page cache, and the kernel asks for the page even though it lies past the size. `read` answers any such request on a growing file with a plain `EINVAL`
(`weir-mount/src/calls/read/checked.rs:31`), as if it could only be read-ahead.

**Open.** No fix has been tried.

**Test.** `open calls::a_read_past_the_end_of_a_rewritten_file_gives_nothing`, which is marked as known to fail.
