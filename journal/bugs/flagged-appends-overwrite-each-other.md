# Appends with `RWF_APPEND` overwrote each other

**How it showed.** Tasks of two steps each added 500 lines to one log, and about 300 were lost, with status 0. Beside another task's growing file, one such append made a file of 4 EiB. Found by independent testing of a review's leads.

**Cause.** The kernel sends `RWF_APPEND` as a plain write, at the size that it last knew for that FUSE inode.

**Fix.** If a write may be at such a size, and that may not be the end, the server reads the flags of its caller's `pwritev2`. A flagged write is then an append like any other.

**Tests.** `calls writes::flagged_appends_of_two_steps_all_go_to_the_end`, and `preload sameness::a_raw_append_never_lands_before_the_end`.

**Cost.** A look at the caller for a handle's first write to a committed file, for a write beyond the kernel's size, and for an extending write while another FUSE inode can write the file.

**What is left.** The flag cannot be seen in an asynchronous write, or in a program outside `weir run` that Yama hides. Such a write is refused if it is its handle's first. A later one looks just like that of a program which fills its own range of a shared file, and is still made where the kernel has put it. That is by reading: appends by `io_submit` that took turns went to the end, and a race was not tried.

**Reproducers.** `leads/flagged-appends-overwrite-each-other.sh` and `leads/append-lands-at-the-stand-in-size.sh`.
