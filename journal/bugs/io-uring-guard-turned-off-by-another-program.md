# One program turned off the guard of io_uring for all others

**How it showed.** On Linux 6.1 and 6.12, a reader with `O_DIRECT` and io_uring read a stream of 100 bytes twice, got 25,800 bytes, and exited 0. Of 12 such readers, 10 got wrong bytes. It took one earlier program on the same node. No release had this.

**Cause.** The server turned its guard against misplaced remainders off once it had seen one in the right place. The earlier program got a short count from `pread`, and went on through io_uring. That call's entry had been overwritten by a larger read of another file, so it passed for that read's remainder.

**Fix.** The guard is never eased before Linux 7.3. From there on, the entry must name the same file, start where the short read did, and fit the request. [The design note](../io-uring.md) says what is still inferred.

**Test.** `programs old_kernels::no_program_turns_the_guard_of_io_uring_off_for_the_next`, which failed before under Linux 6.12.
