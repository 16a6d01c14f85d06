# A detached mount became a local folder

**How it showed.** After `umount -l` with a file open, root's writes went to the bare folder, and the cluster was called healthy.

**Cause.** The mount was looked for only when a task started.

**Fix.** The server watches the kernel's table of mounts. When its own is gone, it puts the link that leads nowhere in its place, saves and stops.

**Test.** `commands`: `a_mount_that_is_detached_while_in_use_becomes_no_local_folder`.

**Cost.** Root can still write there in the moment between its own `umount` and the server's waking. An immutable folder would close that, but could not be removed after a crash.

`open as_root::root_writes_below_a_mount_that_it_has_just_detached` shows what is left, and that a plain folder gives the same.
