# A server that was told to stop gave up on a disk that hung for a while

**How it showed.** Found by reading the fix for [`weir down`](hung-disk-hangs-down.md), and never released. SIGTERM while a shared disk hung for over a minute ended every server with its files unsaved.

**Cause.** The limit that lets the command name a hung disk applied to the saving itself.

**Fix.** Only the answer to a command has the limit. A server that is stopping waits for its disk until it is killed.

**Tests.** `disks hung::as_root::servers_that_are_told_to_stop_outwait_a_disk_that_hangs`.
