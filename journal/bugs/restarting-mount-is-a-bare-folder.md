# Without namespaces, a restarting mount was a bare folder

**Refused.** The moment remained for a mount whose parent folder has other names in it, on a host without namespaces. So it did in a folder that its user cannot change, or whose file system cannot swap two names.
A server now refuses such a place, from its first start on, and names one that would do.

**Why it cannot be served.** An ordinary user mounts only through `fusermount3`. That needs a folder that the user may write in, and will not cover a dead mount. Without a namespace the mount cannot be moved afterwards, but only a folder above it, which would take other people's files along.
So the path is a writable folder for a moment, or else a link, in which `find` and `cp -r` see nothing and exit 0.

**How it showed.** A write returned 0 into the folder beneath the mount, and the node then refused to start.

**Cause.** A mount point can be renamed only from another namespace. Without one, its parent is swapped for a dead link, which is impossible if other nodes mount there.

**Fix.** On such a host each mount gets a parent of its own, `mnt/NAME.mount/weir`, with `mnt/NAME` as a link. `weir up` moves the stopped nodes of an older local cluster there. Root covers a dead mount without taking it away. A stop puts the parent aside too, since no mode keeps root out of the folder beneath. A neighbour on another host does not count as sharing the parent.

**Test.** `commands`: `without_namespaces_a_restarting_mount_is_never_a_bare_folder`, `without_namespaces_a_stopping_mount_is_never_a_bare_folder`, `root_covers_a_dead_mount_that_shares_its_parent`, `a_stopped_mount_that_shares_its_parent_is_never_a_bare_folder`, `a_mount_whose_neighbours_are_on_other_hosts_is_never_a_bare_folder`, `a_given_mount_among_other_names_is_refused_for_one_that_is_never_a_bare_folder` and `a_mount_in_a_folder_that_cannot_be_changed_is_refused`.

**Cost.** Once moved, `mnt/NAME` is a link: `find` needs `mnt/NAME/`. `$WEIR_MOUNT` is the mount itself.
