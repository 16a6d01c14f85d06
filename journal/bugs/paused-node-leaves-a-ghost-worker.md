# A paused node left workers that never ran their matches

A node was paused past the timeout just after `weir apply`. The step never ended.

**Found by** an independent soak with a record of requests. Reproducers: `paused-node-leaves-a-ghost-worker`.

**Cause.** A worker's join was sent under its node's next incarnation, and the root group did not check the worker's own.

**Fix.** It refuses a worker whose incarnation is retired, as it does a task.

**Test.** Core's `a_worker_of_a_retired_incarnation_cannot_join`.
