# A cluster whose folder was on NFS did not start

**How it showed.** Before its release, 0.9.0 refused `weir up` in a home folder on a disk that cannot swap two names. So it did for a cluster that 0.8.0 had stored there, and for `weir init` without `--mount`. Host files and Slurm were spared, since they mount in `/var/tmp`.

**Cause.** A server [refuses a mount that it cannot replace in one step](restarting-mount-is-a-bare-folder.md), and the default mounts were in the cluster's folder.

**Fix.** When such a cluster is made, or started by `weir up` while it is down, its mounts move to a new folder in `/var/tmp`, and `mnt` becomes a link to that. So `.weir/mnt/n1` is still a folder for `find`, and links that were stored with that path still lead there.
A plain `rename` would not do in place of the swap, since it cannot put a folder over a link.

**Limits.** `weir node` changes no `cluster.toml`, so a stored cluster needs one `weir up`. The folder in `/var/tmp` outlasts `weir down --discard`, with the links that lead nowhere.

**Test.** `commands mounts::a_cluster_starts_from_a_folder_in_which_no_mount_can_be_replaced` and `so_does_one_whose_mounts_were_there`. Another cluster's mount stands in for NFS.
