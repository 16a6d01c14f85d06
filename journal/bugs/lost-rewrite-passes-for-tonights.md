# Last night's output passed for a rewrite that was lost

**Found by** independent testing of 0.11.0: `lost-rewrite-passes-for-tonights`.

**How it showed.** An accepted loss undid the start of a worker's rewrite. The worker and `weir wait` gave 0, and the old version stood for the new.

**Cause.** The growing file did fail. But a task's end forgives a failed file whose name has another generation by then, and took the old one for a later one.
That end also asks whether a shard has lost any version at which the task changed a name, and creates were not among those.

**Fix.** They are. The task fails, and its match is run again.

**Test.** `disks one_shard::an_older_version_does_not_pass_for_a_rewrite_that_is_undone`.
