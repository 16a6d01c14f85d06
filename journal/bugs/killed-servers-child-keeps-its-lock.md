# A server that is killed as it starts could turn its successor away

**Found by** the fault test `crashes::a_server_crashes_again_and_again_while_it_starts`, once, on a host with a load above 100.

**How it showed.** A server was killed 0.9 s after its start. The next one, started at once, ended with "another server is using it".

**Cause**, from the log and the code. To put its mount in place, a server forks a child that runs no other program. That child shares the `flock` on the data folder, and the listening port. If the server is killed meanwhile, both are held until the child has ended.

**Fix.** The child is forked by a thread that has first taken an empty table of descriptors, so it never holds any of the server's. Closing them in the child would have left the time until it is first scheduled. It also dies with the server, so it cannot swap a mount under the next one.

A server that is not root's also starts `fusermount3`, whose child holds the descriptors until its `exec`. That has not been seen to matter.

**Cost.** One thread for a moment at each start and stop.

**Test.** `mountpoint::child::tests::a_child_that_still_runs_keeps_no_lock_of_its_parents`.
