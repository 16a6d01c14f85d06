# Appends with `RWF_APPEND` overwrote each other

**How it showed.** Tasks of two steps each added 500 lines to one log, and about 300 were lost, with status 0. Beside another task's growing file, one such append made a file of 4 EiB. Found by independent testing of a review's leads.

**Cause.** The kernel sends `RWF_APPEND` as a plain write, at the size that it last knew for that FUSE inode.

**Fix.** If a write may be at such a size, and that may not be the end, the server reads the flags of its caller's `pwritev2`. A flagged write is then an append like any other.

**Tests.** `calls writes::flagged_appends_of_two_steps_all_go_to_the_end`, and `preload sameness::a_raw_append_never_lands_before_the_end`.

**Cost.** A look at the caller for a handle's first write to a committed file, for a write beyond the kernel's size, and for an extending write while another FUSE inode can write the file.

**Flags that cannot be seen.** Those of an asynchronous write are hidden, and so are those of a program outside `weir run` under Yama. The kernel is told of each rival's append before that returns, so only a race misplaces one.
Each FUSE inode now records what other tasks have added to the end since its own last write. A write with hidden flags that would go over those bytes gets `ESTALE`, and fails its task, unless its caller is under a lock.
A program that fills its own range overwrites nothing, and goes on. The cost is that such a write is refused even if it was meant, and that writes at the end of a shared file take turns.
`calls older::a_write_with_unseen_flags_does_not_go_over_anothers_append` sends the request that a lost race gives.

**Reproducers.** `leads/flagged-appends-overwrite-each-other.sh` and `leads/append-lands-at-the-stand-in-size.sh`.
