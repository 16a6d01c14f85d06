# An earlier signal hid one that should have ended a wait

**How it showed.** After a handled `SIGUSR1`, no `SIGINT` ended the wait of a program with two threads.

**Cause.** The first signal stayed pending on the waiting thread, so the kernel gave later ones to the other, where the server cannot see them.

**Fix.** `weir run` tells its server of each signal that it passes on, and that counts as pending for the command's first thread.
A signal that is sent straight to such a process still leaves no trace that a server could find.

**Test.** `an_earlier_signal_does_not_hide_one_that_ends_the_wait`.

`open commands::a_signal_that_is_sent_straight_to_a_program_ends_its_wait_after_an_earlier_one` is marked as known to fail.
