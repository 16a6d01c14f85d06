# A drain waits for ever for a closed file

**Found by** independent testing of the operator's tools: `drain-waits-for-ever-for-a-closed-file`.

**How it shows.** Files that a program outside `weir run` writes after `weir drain` has closed its mount stay growing, so the drain never ends.
The program stood in the mount, wrote 64 files once that had been detached, and exited 0.

**Cause**, from reading the code. Its exit drops the mount's last reference, and the kernel probably ends the connection before it has delivered the releases. `mount_is_lost` ignores that end for a node that is leaving.

**Open.** No fix has been tried.

**No test.** The program must write between two steps of the drain, and that order was not forced.
