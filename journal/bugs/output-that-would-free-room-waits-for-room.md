# An output that would free room waits for room

**Found by** independent testing of [the fix that commits a task's flags last](store-is-confirmed-before-its-subfolders-commit.md), which caused it.

**How it shows.** Two of three nodes are nearly full, mostly of a 40 MiB input that is kept `until` `cal/1`. A task on the third writes a tiny `cal/1` and a side file of 5 MiB, and exits 0.
Its `weir run` then waits, in 3 runs of 3. Before that fix it gave 0 within a second. It also shows with spill, with only a log of 109 kB as the side file, and where `cal/1` commits `after` a flag of that task.
`weir status` names the cause. Removing files or `weir add` ends the wait with 0, and nothing is lost. A night of three steps and 120 scans drained alike with and without the fix.

**Cause.** The side file's second copy needs the room that `cal/1` would free, and `cal/1` now waits for the side file.

**Open.** The fix was kept, since the old order got its room by freeing the input while the side file had one copy, which is [the loss](until-frees-before-the-rest-of-a-store-commits.md) that the fix ends.
A task that has exited could be given the next step's share of room for its last copies. That has not been tried.

**Test.** `open limits::a_task_ends_if_its_output_would_free_the_room_that_its_other_file_needs` is marked as known to fail.

**More from that testing.** The wait had not ended after 11 minutes, and nothing got `ENOSPC`. A `weir down` during it fails both files and keeps the input.
Before the fix, the same task already waited under `"until-read"`, and as an attempt of `weir work`.
