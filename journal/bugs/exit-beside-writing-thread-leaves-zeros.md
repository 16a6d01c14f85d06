# The library left zeros when a writing thread was ended

12 of 60 logs had a gap.

**Cause.** The library moves the offset before it hands over the bytes.

**Fix.** `exit`, `_exit`, `quick_exit` and the `execv` calls wait for such writes, and send later ones to the kernel. They wait 5 s at most. Keeping threaded programs off the rings would have slowed most writers.

At first that missed a thread whose first ring came while `execvp` searched the path, in 2 of about 1,500 such logs. Leaving is now noted before any write.

The library does not see `execl…` or a raw `exit_group`. So each such write is marked in its ring from before the offset moves until its bytes are handed over. The server notes a mark that is set
when the ring closes. If it is still set at the handle's last close, and something has been written since, the file fails.

**Test.** `handles appends::a_thread_that_is_ended_in_a_write_leaves_no_gap`, `a_write_that_is_left_half_made…` and `a_thread_that_a_raw_exit_ends…`.

**Cost.** Such a program's file can fail where a disk would have kept it. `weir run --no-preload` avoids that.

**Open.** A raw exit beside a writing thread fails the file, and a bad buffer gives `SIGSEGV`. A disk does neither, so both are among the known issues. `open calls::a_write_from_a_bad_buffer_gives_an_error` shows the second. The first needs an exit between two of the library's instructions.

**Since 0.12.0** only `exit` waits. `_exit` and `exec` count as a raw exit, and [an inherited descriptor](../rings-beside-threads.md) has no ring for `write` beside threads.
