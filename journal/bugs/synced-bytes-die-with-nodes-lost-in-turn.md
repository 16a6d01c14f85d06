# A failed file's synced bytes died with nodes that were lost in turn

**How it showed.** A writer had synced 1 MB when its node crashed. That came back, and `under_replicated` was 0. Then the one node with the bytes crashed: `weir salvage` found nothing, and `weir accept` committed an empty file.
A tester of the operator's commands found it.

**Cause.** Only committed generations were repaired or counted.

**Fix.** A failed generation with fewer than two listed holders counts in `under_replicated`, and its shard has another node fetch the most that any of them has. That node is listed even if there was nothing to fetch,
so that an empty file, or one that no holder can read, does not keep the cluster unhealthy.

The catalog does not know how much each holder has, so [the holders compare their copies](lesser-remains-count-as-a-second-copy.md).

**Test.** `synced_bytes_outlast_nodes_that_are_lost_in_turn`, `a_failed_file_with_no_bytes_leaves_nothing_to_repair`.

**Cost.** After a node's loss its failed files take room on two nodes again, until they are deleted or written anew.
