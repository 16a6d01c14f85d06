# The library left zeros when a writing thread was ended

12 of 60 logs had a gap.

**Cause.** The library moves the offset before it hands over the bytes.

**Fix.** `exit`, `_exit` and the `execv` calls wait for such writes, and send later ones to the kernel. If one does not finish in 5 s, the task fails. Keeping threaded programs off the rings would have slowed most writers.

**Test.** `handles appends::a_thread_that_is_ended_in_a_write_leaves_no_gap`.

The library cannot stand in for `execl`, `quick_exit` or a raw `exit_group`.
