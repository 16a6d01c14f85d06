# Servers aborted when tasks used up their user's limit on processes

**Found by** independent testing on older kernels. Reproducer: `process-limit-aborts-servers`.

**How it showed.** Three quiet servers died at their next blocking call, and a committed file was lost with them.

**Cause.** Tokio panics if it is refused a thread while its blocking pool is empty. Saving before a stop panicked likewise. The `blocking` crate, which ran the store's disk calls, lowers its limit for good after one refusal, to as little as one thread.

**Fix.** Each runtime keeps spare threads (node `spare_threads.rs`). Each of the store's pools has its own threads, and keeps one. Saving goes on with those that it gets. A server has about fifteen more idle threads. Never ending idle threads was rejected, since a burst leaves up to 512 stacks.

**Test.** `memory threads::a_server_that_is_refused_threads_goes_on_and_saves_its_files`.
