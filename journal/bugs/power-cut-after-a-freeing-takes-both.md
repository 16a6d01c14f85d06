# A crash of every node just after a freeing took both input and output

**Found by** independent testing of freeing: `power-cut-after-a-freeing-takes-both`.

**How it showed.** An input had been synced. Its reader committed an output, and the input was freed. All servers were killed ten seconds later, and neither file was left.

**Cause.** A freeing drops the input's copies on disk at once, and an output went to disk only after a minute.

**Fix.** Before a commit, the node asks whether any input under `keep` that the file's tasks have opened is on a disk. If one is, the file commits as if it had been synced, and so do those tasks' later files.
To keep such an input for another minute was turned down, since a cluster that spills is the one that needs the room.

**Cost.** Two round trips for each such input, at its task's next commit. A step that has fallen a minute behind, or reads spilled inputs, waits for a disk at each commit.

**Limits.** Like an `fsync`, this holds within `--spill`. An input that reaches a disk only after that question can still go with an output of the last minute, as when a second step frees it.

**Tests.** `copies on_disk::what_an_input_on_disk_is_freed_for_is_on_disk_first`, and `what_an_input_in_memory_is_freed_for_is_not`.
