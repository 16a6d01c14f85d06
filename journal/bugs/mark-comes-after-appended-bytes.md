# A stream had a marked task's bytes, and no mark

**How it showed.** A task read a short scan, and then appended to a stream that it had closed earlier, or printed to one that a shell had opened for it. A follower that stopped early committed with no mark.

**Cause.** A file was marked at its creation, at its commit, and if it was open at the moment that its task was marked. These were none of those.

**Fix.** A thread's first write through a handle waits until the log has its task's mark. The library gets no ring until then. Tasks with no mark pay nothing.

**Test.** `faults short::a_stream_is_marked_before_a_marked_task_adds_to_it`.
