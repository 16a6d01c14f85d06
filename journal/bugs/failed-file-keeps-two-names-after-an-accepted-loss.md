# After an accepted loss, a file that failed before and after a rename has both names

**How it showed.** A rewrite of `s/a` failed. The file was renamed to `d/b` in another shard, and a rewrite failed there too. Both shards were then formed again with `weir up --accept-loss`, the first from a log without the rename.
Both names stayed. Each gives `EIO`, so no wrong byte is read, and `weir salvage` finds the last commit under one of them.

**Cause.** [Mending](lost-rename-leaves-two-names.md) takes a name away only if it is known to be behind, or the other has all its generations. Here each has a failed generation that the other lacks, and both shards may have lost entries.

**Open.** Taking either name could drop the synced bytes of the newer failed version. No fix was tried. Salvage what you need, and remove the name that you do not want.

**Test.** The simulator's `so_it_does_to_one_that_has_failed_under_each_name`, which is expected to fail.
