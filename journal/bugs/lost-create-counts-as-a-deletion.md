# A task whose create was undone by an accepted loss gave 0

**Found by** independent testing of earlier testers' leads. Reproducer: `lost-create-gives-0-and-frees-its-input`.

**How it showed.** The task had no output, and its raw input in another shard was freed.

**Cause.** A home took any generation that the catalog lacks for one that a user has deleted.

**Fix.** Every node answers a roll call before a shard is re-formed, and notes its latest generation as it does. If the catalog later lacks one up to that, and has never released it, the file fails, and so does its task. This needs no message or stored field. After a roll call, a deletion by another node whose release is lost or late can fail a writer needlessly.

**Test.** `disks one_shard::a_task_fails_if_the_create_of_its_output_is_undone`.

**Still open,** by reading. A running task whose output had already committed in the lost time gives 0, and can free its inputs.
