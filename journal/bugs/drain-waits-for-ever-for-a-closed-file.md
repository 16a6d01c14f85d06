# A drain waits for ever for a closed file

**Found by** independent testing of the operator's tools: `drain-waits-for-ever-for-a-closed-file`.

**How it shows.** Files that a program outside `weir run` writes after `weir drain` has closed its mount stay growing, so the drain never ends.
The program stood in the mount, wrote 64 files once that had been detached, and exited 0.

**Cause.** Its exit dropped the mount's last reference, so the kernel ended the connection before it had delivered the releases.

**Fix.** The server opens the top of its mount with `O_PATH` before a drain detaches it, so the connection lasts as long as the server.
Releasing every handle at the connection's end was rejected: an aborted connection ends in the same way, and would commit half a file.

**Cost.** One descriptor.

**Test.** `commands members::a_drain_takes_the_files_that_the_last_user_of_its_closed_mount_leaves`.
