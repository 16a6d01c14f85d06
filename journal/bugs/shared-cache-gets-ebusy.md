# Jobs that share a compile cache get `EBUSY`

**Found by** running a case from numba's issue 10128: jobs on three nodes each write a private file, and rename it over one shared name.

**Cause.** A file with no rule grows until its task ends, or until another task waits for it. A rename already waited for such a file under its new name. But when two nodes found the name free, the shard refused the second, and that went to the program.

**Fix.** The loser brings its view up to date and begins again, as if it had seen the winner's file. It goes on for 2 s at most, since it holds the kernel's lock on the directory.

**Open.** A node that takes longer than that to commit a closed file still gives the others `EBUSY`.

**Test.** `names renames::tasks_on_three_nodes_rename_their_own_files_to_the_same_names_at_once`. It cannot force the race, but gives it ten chances.
