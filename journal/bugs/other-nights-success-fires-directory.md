# One night's success fired another night's directory

Tuesday's success fired Monday's incomplete `cal`, and Wednesday's empty one.

**Cause.** Any success after a directory was made fired it.

**Fix.** See [which night a directory belongs to](../which-night.md).

**Test.** `tasks firing::a_success_fires_only_its_own_nights_directory`, `a_reset_does_not_take_a_success_from_a_directory_that_has_yet_to_fire`, and the simulator's `weeks`.

**Cost.** An empty directory that the step did not make, under a rule with a wildcard, needs `weir expect DIR --files 0`. One log entry for each directory and night.
