# `weir drain --force` waited in silence for a hung disk

**How it showed.** It was still waiting after 120 s.

**Cause.** It asked the removed node to empty its disk, with no limit.

**Fix.** After 30 s it finishes without that, and says which server to stop and which folder to delete.

**Tests.** `disks hung::as_root::a_forced_drain_ends_though_the_nodes_disk_hangs`.
