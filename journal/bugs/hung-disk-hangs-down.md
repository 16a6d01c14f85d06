# `weir down` waited in silence for a hung disk

**How it showed.** It was still waiting after 150 s, and the status was healthy.

**Cause.** Saving had no limit.

**Fix.** A server gives saving up after three timeouts in which nothing was written, and the command names it.

**Tests.** `disks hung::as_root::down_names_a_node_whose_disk_hangs`.
