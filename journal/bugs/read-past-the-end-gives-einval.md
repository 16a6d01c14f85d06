# A read past the end gives `EINVAL`

**Found by** independent testing of the clients: `read-past-the-end-gives-einval`.

**How it showed.** No rules, no fault. `list` is committed with 48 KB. One task opens it read-only and reads 20,000 bytes, writes the file afresh with two bytes, and reads on through the first handle.
That `read` gives `EINVAL`, where a disk gives 0. Bash's `while read …; done <list` prints "read error: Invalid argument". `copy_file_range` does the same, and so does a seek past the end with no truncation.
It passes if the position is 100. The error is visible, so this is a small one.

**The promise.** J8: the handle gives the new bytes or `ESTALE`. K9.

**The cause.** Such a handle goes through the page cache, and the kernel still had the old size, so it asked for a page past the end. The same happened after a lock, if the last holder had cut the file.
The server refuses such a page on purpose. After an empty answer the kernel cuts its size to the wrong place, or not at all if a write has come in between, and then hands out zeros.

**Fix.** After a cut, the kernel is made to ask for the size again, as it already was for an appender's handle.

**Cost.** Such a truncation or lock looks through the opener's descriptors, and starts a shell for each one whose size is too large.
If the opener has handed its descriptor on and closed it, or is hidden from the server, the read still gets the error.

**Tests.** `calls older::a_read_past_the_end_of_a_file_that_its_task_has_cut_gives_nothing` and `…_that_the_last_holder_has_cut_gives_nothing`. `…_that_its_task_has_added_to_gives_nothing` covers the seek, which did not fail there.
