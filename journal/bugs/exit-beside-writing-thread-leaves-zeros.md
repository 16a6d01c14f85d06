# The library left zeros when a writing thread was ended

12 of 60 logs had a gap.

**Cause.** The library moves the offset before it hands over the bytes.

**Fix.** `exit`, `_exit`, `quick_exit` and the `execv` calls wait for such writes, and send later ones to the kernel. If one does not finish in 5 s, the task fails. Keeping threaded programs off the rings would have slowed most writers.

At first that missed a thread whose first ring came while `execvp` searched the path, in 2 of about 1,500 such logs. Leaving is now noted before any write.

**Test.** `handles appends::a_thread_that_is_ended_in_a_write_leaves_no_gap`, and for what is left, `a_thread_that_a_raw_exit_ends_leaves_no_gap`.

**Open.** After `execl…` or a raw `exit_group`, which the library does not see, another thread's write can leave zeros in a file that a later program writes on through the same descriptor. `weir run --no-preload` avoids it.
