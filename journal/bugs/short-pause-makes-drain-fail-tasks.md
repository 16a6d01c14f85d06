# A short pause made a drain fail a task

**How it showed.** A tester of the operator's commands paused a server for 3 s while `weir drain` waited for its ingest task. The task failed with its growing file, and the drain gave 0.

**Cause.** The drain took 2 s without an answer for "no tasks left", and closed the mount as the server woke.

**Fix.** It waits for a silent member until that answers or is retired.

**Test.** `commands members::a_drain_waits_for_the_tasks_of_a_node_that_pauses`.
