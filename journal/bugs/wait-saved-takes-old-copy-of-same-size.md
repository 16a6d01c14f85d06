# `weir wait --saved` took last night's copy for a freed file's

**How it showed.** A file was freed under a name that no rule saves, and renamed over a saved one of the same size. The wait gave 0, and the archive had the old bytes. Found by a tester of the operator's commands.

**Cause.** The wait compared only sizes. Without a path, or for a condensed name, it did not look at all.

**Fix.** A freed file counts as saved only if its copy has been carried to its name, and a condensed name keeps that one bit. Each shard knows which directories have others. The wait reads their copies, and gives 1 unless the checksum is right.

**Test.** `saving parked::another_files_copy_of_the_same_size_does_not_pass_for_a_freed_files`.

**Cost.** The wait with no path now gives 1 too, until such a name is removed. `weir down --discard` does not count it, since the cluster has none of its bytes to delete.
