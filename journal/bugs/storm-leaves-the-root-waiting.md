# A storm of faults leaves the root waiting for the operator

**How it showed.** In 2 of 20,000 fresh nights of the simulator, seeds 99008041 and 99015596, a node never served again. Both fail on 0.5.0 too. It has not been seen on real servers.

**Cause.** Not traced. In the first, the cluster is filled, held up, wiped and crashed within eight seconds of its start, and the root then says that most of its disks are old or empty.

**Open.** No wrong answer is given: the catalog waits for `weir up --accept-loss`. Whether it has reason to is not known, and no fix has been tried.

**Test.** `weir-sim nights::the_root_recovers_from_a_storm_by_itself`, which is expected to fail.
