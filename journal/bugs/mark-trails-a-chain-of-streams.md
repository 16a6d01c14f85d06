# A mark can trail the bytes in a chain of streams

**How it shows.** A stream is marked while other tasks are copying it on. A task at the end of the chain reads a part, and commits before its input does. Its output is made from a short scan, and has no mark.

**Cause.** Bytes pass from task to task at once, and a mark takes a log entry at each. A commit asks the log about its task's own inputs, but not about theirs.

**Open.** Each stream's record would have to name the growing inputs of its writer, so that a commit can ask about all of them. That costs a log entry for each such input. A task that reads to end-of-file is always marked.

**Test.** `faults short::a_mark_is_as_fast_as_the_bytes_in_a_chain_of_streams`, which is expected to fail, but may miss the race.
