# `weir down` and `weir drain` dropped a failed file's synced bytes

Also: `remains-lost-by-down-or-drain`.

**How it showed.** Both gave 0 without a word.

**Cause.** The store saved only whole copies, and nothing moved the others.

**Fix.** Remains are sealed and saved with their length and recency. A node that is drained has another take them.

**Tests.** `copies remains::synced_bytes_come_back_after_down_and_up` and `a_drained_node_passes_its_synced_bytes_on`.

**Cost.** A new kind of record in the spill index. A stop also writes out the growing files.
