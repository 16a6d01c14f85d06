# Two files got one inode, and a write to one changed the other

**How it showed.** After some restarts, a new file had an older file's inode. A write through a handle of either overwrote the other's committed bytes. Found by independent testing of a review's leads.

**Cause.** A node chose a granted file's inode itself, from a serial that each process started at random.

**Fix.** There are [no granted creates](../no-early-answers.md), so the log gives every inode, and never gives one twice.

**Tests.** `order early_answers::every_new_file_has_a_higher_inode_than_all_before_it`.

**What is left.** Two files to which 0.10.0 has already given one inode keep it. Copying one of them to a new name gives it an inode of its own.
That has no test, since this release cannot make such a pair, and 0.10.0 does so only by the chance of its random serials.

**Reproducers.** `leads/two-files-get-one-inode.py`.
