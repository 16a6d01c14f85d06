# A mark could trail the bytes in a chain of streams

**How it showed.** A stream was marked while other tasks were copying it on. A task at the end of the chain read a part, and committed before its input did. Its output was made from a short scan, and had no mark.

**Cause.** Bytes pass from task to task at once, and a mark takes a log entry at each. A commit asks the log about its task's own inputs, but not about theirs.

**Fix.** No task gets bytes that were written after a mark until it is marked, and its open outputs have the mark in the log. The writer's node passes the mark to its own followers before the write.
On a link, the mark goes ahead of the file's frames, and the receiver lands them only when it has passed the mark on. Holders and relays send it on in the same way.

| Other ways, compared by reasoning | Why not |
|---|---|
| Each stream's record names the growing inputs of its writer | Whole files would pay an entry for each input that is opened after the create |
| A commit asks its inputs' homes, and those ask theirs | A dead home cannot answer |
| Hold the follower's writes, and not its reads | Bytes reach a file by six ways, and one is a ring that cannot wait for the log |

**Cost.** Whole files pay one lookup in an empty table for each run of frames. An incomplete file's mark is sent again with each run. When a mark is new to a follower, its link stands still for one log entry,
or for as long as that shard has no leader.

**Tests.** `faults short::a_mark_is_as_fast_as_the_bytes_in_a_chain_of_streams`, and the same `_between_nodes`.
