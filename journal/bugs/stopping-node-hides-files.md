# A task on a stopping node took committed files for absent

**How it showed.** In the check of the promises, during `weir down`: a task got `ENOENT` for a committed file, or took a folder for removed, and `weir run` gave 0.

**Cause.** A stopping server takes its mount away before it leaves the cluster, and still logged successes in between.

**Fix.** It fails its running tasks before the mount goes. A task also fails if its mount is gone when it ends, which covers `umount -l`.

**Test.** `commands`: `a_task_whose_mount_goes_has_failed`.
