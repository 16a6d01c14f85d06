# A signal did not end a read that the library had begun

**How it showed.** `a_signal_interrupts_a_blocked_read` hung once on a busy machine. A timer of 20 ms was then lost 20 times in 20 with the library, and never without it or on a pipe.

**Cause.** The library waited 20 ms for a writer, and then handed the read to the mount. `futex_waitv` reports its timeout ahead of a signal that has come by the time the thread runs again.
The handler ran, and the read went to sleep in the mount.

**Fix.** The library never waits for a writer. When a growing file's ring is empty, it reads the last byte that it needs through the mount, which leaves the ring open for a read of one byte.
So the whole wait is one call. It then waits in the ring only for bytes that exist.

**Test.** `preload`: `a_signal_is_not_lost_between_two_waits`, and `a_signal_interrupts_a_blocked_read`, with one try for each delay.

**Tried first.** Passing the whole read to the mount. That closes the ring, so readers often never came to use one.

**Cost.** A request each time that a reader of a growing file empties its ring, where it had a futex's wake-up. Not measured.
