# `weir down` waited in silence for a hung disk

**How it showed.** It was still waiting after 150 s, and the status was healthy.

**Cause.** Saving had no limit.

**Fix.** After three timeouts in which nothing was written, a server says so, and the command names it and stops nothing.

**Tests.** `disks hung::as_root::down_names_a_node_whose_disk_hangs`.
