# A freed name that was renamed over a file destroyed it

**Found by** independent testing of the core.

**How it showed.** `mv raw/* archive/` gave 0, and put a name with no bytes in place of the only copy. On a disk it would have brought the same bytes.

**Cause.** A rename took a freed file for as safe as the one that it replaced.

**Fix.** That rename gives `ENODATA`, unless the target has no committed bytes, or has been saved. At first a saved target was refused too, which broke three tests in `saving parked`: a freed name must be able to return to its saved path.

**Two more cases.** Independent testing of that fix found that `mv` still gave 0 and took the target's bytes if the same task had written them and not yet committed them, or if the target's saved copy had been deleted by hand.
A growing target that has bytes is now refused too. The error fails the task and its files as any other does, and `weir accept` or `weir salvage` has their bytes.
A saved target is refused if its bytes may be the freed file's, by size, checksum and the saved copies' digests. Only then would a disk have kept them. The archive is not asked, since it may be hung or out of reach.

**What is left.** A saved target with other bytes is replaced, as on a disk, even if its copy has been deleted. So is a failed one. The mount judges the rename before the log makes it, and that race is [a lead](../leads.md).

**Tests.** Each of these failed without its fix:

- `keeping until::a_freed_name_is_not_renamed_over_a_file_that_has_bytes`
- `keeping until::a_freed_name_is_not_renamed_over_a_growing_file_that_has_bytes`
- `saving parked::a_freed_name_is_not_renamed_over_its_own_bytes_whose_saved_copy_has_been_deleted`
- `saving parked::a_condensed_name_is_not_renamed_over_its_own_bytes`

**Cost.** A script that rotates such names must first remove a target that is unsaved, or is a copy of the freed file. A condensed name that was never saved has only its size, so it is refused over any file of that size.
