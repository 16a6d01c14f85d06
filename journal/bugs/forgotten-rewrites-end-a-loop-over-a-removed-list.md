# Another file's rewrites ended a loop over a removed list

**Found by** independent testing of the fixes: `forgotten-rewrites-end-a-loop-over-a-removed-list`.

**How it showed.** A counter had been rewritten 1,100 times since a list was made. A shell then read the list, another node removed it, and both nodes locked a third file.
The next read got `ESTALE`, though the list had never changed, and the loop ended after two jobs of five. All five had run before [locks asked the shards](lock-leaves-a-handle-on-an-old-version.md).

**Cause.** A shard remembers 1,024 rewrites, and what it has forgotten counts as a change. `may_miss_last_change` asked about all the time since the file's entry was written.

**Fix.** A shard also remembers, for the last 1,024 files that left a name, which generation they had then. Only what it has forgotten since counts. And a handle keeps the shard's word, so that later locks need not ask.

**Cost.** Up to 24 KiB of memory for each shard's replica.

**Tests.** `calls older::rewrites_of_another_file_do_not_end_a_loop_over_a_removed_list`, and for what is left, `open locks::a_lock_long_after_a_removal_leaves_a_handle_on_the_unchanged_file`.

**Open.** If the shard has forgotten both by the first lock that has had a rival, the handle still gets `ESTALE`. Its memory must have a bound, and to assume no change would give old bytes.
