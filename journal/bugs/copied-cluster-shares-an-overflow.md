# A copy of a cluster deletes the original's files in the overflow

If a cluster's folder and disks are copied, and both run with one `--overflow` folder, each sweeps away the other's newer files.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** Both have one identity, so each takes the other's files for garbage. The copy cannot be told from a restored backup, which must sweep them.

**Open.** The overflow sees the same in both cases, so a sweep would have to be given up after every restore, or wait for an operator's word. That needs a new command.
To spare the files that a catalog has never listed would not be enough either. The two share every file from before the copy, and each deletes those as it frees them.
To bind the folder to the disks' paths, hosts or inodes would stop a cluster that has been moved or restored, or that starts in a new Slurm job, all of which work today. No fix was tried.

**Test.** `copies overflow::a_copy_of_the_cluster_leaves_the_originals_files_there`, which is marked as known to fail.
