# Replacing a file on disk lost both versions in a crash

**How it showed.** With `--spill` used up, after `mv` of another task's file, and after `ln` and `rm`.

**Cause.** The gate only warned when there was no room, and two ways of replacing did not pass it.

**Fix.** The successor goes beyond the allowance. If no disk takes it, the commit waits and a rename is refused. A link stands in for its original, and the copy that `weir accept` makes for remains that are on disk.
An old version counts as on disk unless both of its first holders say otherwise: one that is away may have the only copy there.

**Tests.** `copies on_disk::a_rewrite_goes_beyond_the_allowance_to_replace_a_file_on_disk`, `another_tasks_file_that_is_renamed_over_one_on_disk_goes_to_disk` and `a_link_to_a_file_on_disk_goes_to_disk`; `a_rewrite_goes_to_disk_while_the_only_disk_with_the_old_version_is_away`; `remains::accept_puts_on_disk_what_was_on_one`.

**Cost.** Such a commit waits while both holders' disks are full. The rewrite of a file that has been repaired, or is short of a copy, waits for a disk.
