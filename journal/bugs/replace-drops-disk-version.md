# Replacing a file on disk lost both versions in a crash

**How it showed.** With `--spill` used up, after `mv` of another task's file, and after `ln` and `rm`.

**Cause.** The gate only warned when there was no room, and two ways of replacing did not pass it.

**Fix.** The successor goes beyond the allowance. If no disk takes it, the commit waits and a rename is refused. A link stands in for its original.

**Tests.** `copies on_disk::a_rewrite_goes_beyond_the_allowance_to_replace_a_file_on_disk`, `another_tasks_file_that_is_renamed_over_one_on_disk_goes_to_disk` and `a_link_to_a_file_on_disk_goes_to_disk`.

**Cost.** Such a commit waits while both holders' disks are full.
