# `weir down` failed a file that had just been closed

**Found by** independent testing of the operator's tools: `down-fails-a-file-that-was-just-closed`.

**How it showed.** After `cp new MOUNT/images/sky && weir down`, the file had failed and was not saved. So had 2,000 files whose `after` flag had just been written.

**Cause.** `weir down` held all commits up at once, also those whose rules had been met.

**Fix.** From level 12, it first has each node log the commits that are on their way, [as a wait does](wait-saved-passes-a-file-that-was-just-closed.md). It asks twice, since a flag may be on another node.

**Cost.** One more survey of the nodes, and up to 30 s in a cluster that is too full to commit.

**Limit.** A commit that takes longer fails, and the command says so. Without a limit, or with a refusal in its place, nobody could stop a cluster that is too full to commit, so that was left. `weir salvage` has the bytes.
It has no test. A full cluster was tried, but there the `close` itself waits for the second copy. Only a disk can hold a commit up after that, and one that does so for 30 s counts as hung.

**Tests.** `saving arriving::down_saves_a_file_that_was_just_closed` and `down_saves_the_files_whose_flag_has_just_come`.
