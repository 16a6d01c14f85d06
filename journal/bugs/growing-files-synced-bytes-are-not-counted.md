# A growing file's synced bytes were on one node, and nothing said so

**How it showed.** The second of a growing file crashed. `under_replicated` was 0 within a second, the writer's node was lost, and so were 75 of 100 synced MiB. A checker of the promises found it.

**Cause.** Only committed and failed files were counted.

**Fix.** The writer's node counts a growing file until its present second has confirmed as much as any earlier one.

**Test.** `plane keeping::synced_bytes_are_short_of_a_copy_until_the_next_second_has_them`.

**Cost.** The cluster is not healthy for the moment in which a synced file's second copy moves to a reader's node.
