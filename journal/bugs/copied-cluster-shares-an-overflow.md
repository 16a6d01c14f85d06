# A copy of a cluster deletes the original's files in the overflow

If a cluster's folder and disks are copied, and both run with one `--overflow` folder, each sweeps away the other's newer files.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** Both have one identity, so each takes the other's files for garbage. The copy cannot be told from a restored backup, which must sweep them.

**Fix.** The cluster's folder in the overflow has a file, `used-by`, that names its nodes' addresses and disks. A cluster that shares none of them does not use the folder, and `weir status` says what to do. `weir down --discard` leaves it alone too.
One on a single host takes it over if all those disks are gone, since it has then been moved.

Sparing the files that a catalog has never listed would not be enough. The two share every file from before the copy, and each deletes those as it frees them.

**Cost.** A cluster whose hosts have all been replaced at once needs that file removed, and so does a one-host cluster whose host has another name.

**Limit.** A copy at the same addresses and paths is a restored backup, and sweeps what it does not list.

**Test.** `copies overflow::a_copy_of_the_cluster_leaves_the_originals_files_there`. While it was marked, it put the copy in the original's place, which is a restore.
