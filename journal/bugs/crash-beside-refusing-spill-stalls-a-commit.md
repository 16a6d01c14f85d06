# After a crash, a commit stalled where no node could write its spill

**Found by** independent testing of [a server that comes back](../a-server-that-comes-back.md).

**How it showed.** Three nodes ran on Linux 6.1, with their data in an overlay over tmpfs. A file was written, one of its holders crashed and came back, and the file was written again. It stayed growing, with status healthy.

**Cause.** That overlay accepts `O_DIRECT`, and then gives `EINVAL` for each read and write, so nothing could be spilled. After a crash the old generation may be on a disk, so its successor must be on one before it commits, and it waited for that.
Status said nothing, because only a spill that was to free memory counted as the disk's failure.

**Fix.** A segment's file goes through the page cache if its first direct read gives `EINVAL`. A disk that refuses a copy which it must take is named in status. The commit still waits while every holder's disk refuses, since a power cut could otherwise take both versions.

**Tests.** The store's `a_disk_that_refuses_a_copy_which_it_must_take_is_named_until_it_recovers`. The overlay has no test. Those steps were run by hand under `scripts/old-kernel 6.1`: `weir wait` timed out before the fix, and gave 0 after it.
