# A paused server took its caller for a hidden one

**Found by** the test suite, once, at a load near 140.

**How it showed.** A Python program outside `weir run` polled a growing file's size while its node's server was paused for 3 s. Its `stat` waited for the file's end, and gave `EIO` as the file had failed. It should have been told the size so far.
Repeated under load, the test failed 6 of 100 times, and 5 of 60 with release 0.10.0.

**Cause.** A look into a caller's memory has 2 s, since it can block. A pause of the server in the middle of a look used that time up, so the caller counted as hidden. A hidden Python may be `tarfile`, which gets only final sizes.

**Fix.** The limit is counted in twenty parts, as it already was for the looks that `weir run` makes. A pause uses up one. The test then passed 144 of 144 times.

**Tests.** `a_look_outlasts_a_pause_of_the_looker` in `weir-process` forces the order, and fails with one part. `faults contract::a_size_does_not_shrink_on_a_writers_node_that_is_retired` showed the bug, and is unchanged.

**Cost.** On a starved server, a look that does block is given up later than after 2 s.

**Independent testing** widened the race with `strace`. Pollers got `EIO` in 6 of 16 runs before the fix, and in none after it. A look that does block ended its call in 8.0 s before and 8.1 s after. Yama was not tried.
