# Without namespaces, a restarting mount was a bare folder

**Open.** On a host without namespaces, the moment remains for a mount that shares its parent: `--mount` in a folder with other names, or a local cluster that was made by 0.4.0. `fusermount3` needs the folder writable and will not cover a dead mount. Making the mount's path a link would change what `find` and `cp -r` do with `$WEIR_MOUNT`. Left to try: moving a stopped cluster's mounts to the new layout.

**How it showed.** A write returned 0 into the folder beneath the mount, and the node then refused to start.

**Cause.** A mount point can be renamed only from another namespace. Without one, its parent is swapped for a dead link, which is impossible if other nodes mount there.

**Fix.** A cluster that is made on such a host gives each mount a parent of its own, `mnt/NAME.mount/weir`, with `mnt/NAME` as a link. Root also covers a dead mount without taking it away.

**Test.** `guards`: `without_namespaces_a_restarting_mount_is_never_a_bare_folder`, `root_covers_a_dead_mount_that_shares_its_parent`, and for the open case `a_stopped_mount_that_shares_its_parent_is_never_a_bare_folder`.
