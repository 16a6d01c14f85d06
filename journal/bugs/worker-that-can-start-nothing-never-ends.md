# A match that cannot start is tried for ever

**Found by** independent testing of tasks and workers, and of load and size: `worker-that-can-start-nothing-never-ends`, `long-match-is-tried-for-ever`.

**How it shows.** A match whose `weir run` cannot start, as with a descriptor in another node's mount or a path of over 64 KiB, is tried once a second for ever.

**Cause**, from reading the code. A claim that has not started is given back at no cost (`QueueOp::Return`), and nothing counts how often. For the long path, the server hangs up after `LINE_BYTES`, which `weir run` reports as a server that has stopped.

**Open.** No fix has been tried.

**Test.** `open workers::a_worker_that_can_start_nothing_ends`, which is marked as known to fail.
