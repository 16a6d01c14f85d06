# A wait that named the top of the mount passed over failed files

**Found by** independent testing of the operator's tools.

**How it showed.** `weir wait --saved .` in the top of the mount gave 0 while a result there grew, and after it had failed. One folder down, it waited and gave 1.

**Cause.** The command sends the same empty path for the top and for no path, which covers only what has met its rule.

**Fix.** For a top that was named, the command first makes the plain wait, as a server does for any other folder.

**Cost.** That wait also gives 1 for a failed file that no rule saves, as it does in any folder.

**Test.** `saving waits::a_wait_that_names_the_top_of_the_mount_does_not_pass_over_a_failed_file`.
