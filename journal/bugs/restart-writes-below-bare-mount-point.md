# A restarted server writes below a bare mount point

**Found by** independent testing of copies and the overflow: `restart-writes-below-bare-mount-point`.

**How it showed.** If a server restarts while a still empty overflow is unmounted, files move below the bare mount point, and their readers hang once the disk is back.

**Cause**, from reading the code. A starting server makes the overflow's root, with its parents, if the catalog lists nothing there.

**Fix.** The first shard logs each path at which a node has found the cluster's folder, before that node uses it. No server makes the folder at such a path again. `weir up --overflow` makes only a path that is new to the cluster. Nor does a server make it below a mount point that `/etc/fstab` lists, until that is mounted.
Independent testing of the overflow found that `weir up` still made the folder that it was given there, if that was below the mount point. It now leaves that to the servers.

**After a discard** the catalog has forgotten the path, and the folder there is gone. So the discard notes in the cluster's own folder where the overflow's disk was mounted, and no server makes anything there while that differs.
Hosts with their own copies need no note: each would see a bare folder of its own, and one that most nodes do not see is not used.

**Cost.** A stored field, an op and a query of level 12. An empty folder that was really deleted must be made by hand, as status says.

**Limit.** The first `weir up --overflow` on one host takes the path as it finds it, like `mkdir -p`, unless `/etc/fstab` lists a disk there. `as_root::a_first_start_takes_a_bare_mount_point_that_the_host_does_not_list` shows both.

**Tests.** `copies overflow::a_restart_makes_nothing_in_the_place_of_an_empty_one_that_is_away`, `as_root::a_new_cluster_makes_nothing_below_a_mount_point_that_the_host_lists` and `nor_does_a_start_after_a_discard_though_the_host_does_not_list_it`.
