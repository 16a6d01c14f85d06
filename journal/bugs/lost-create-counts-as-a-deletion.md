# A task whose create was undone by an accepted loss gave 0

**Found by** independent testing of earlier testers' leads. Reproducer: `lost-create-gives-0-and-frees-its-input`.

**How it showed.** The task had no output, and its raw input in another shard was freed.

**Cause.** A home took any generation that the catalog lacks for one that a user has deleted.

**Fix.** Every node answers a roll call before a shard is re-formed, and notes its latest generation as it does. If the catalog later lacks one up to that, and has never released it, the file fails, and so does its task. This needs no message or stored field. After a roll call, a deletion by another node whose release is lost or late can fail a writer needlessly.

A task whose output had already committed in the lost time still gave 0. So a task that exits 0 now looks up each of its commits that began before the last roll call, and fails if one is unfinished again or forgotten.
Failing every task that ran through an accepted loss was rejected, since that would fail sound files in other shards.

A task whose rename, link or `mkdir` was undone still gave 0, and so did one that lost a commit after its first 65,536. A task now keeps the version of its last name in each shard, and fails if a re-forming has leapt over that. Past 65,536 commits, it fails if a shard that it wrote to before a roll call has ever been re-formed with a loss.
Independent testing of the catalog found that an undone `rm` or `rmdir` still went unnoticed. The version of a removal, which the node's view has, is now kept in the same way.

**Cost.** After a roll call, a lookup for each earlier commit of a running task and a query to each shard in which it has made or removed a name. Its end waits for those shards. A sent field of level 12.

**Tests.** `disks one_shard::a_task_fails_if_the_create_of_its_output_is_undone`, `so_it_does_if_that_had_committed`, `a_task_fails_if_its_removal_is_undone` and `a_task_fails_if_the_rename_of_its_output_is_undone`. The case past 65,536 commits has none.
