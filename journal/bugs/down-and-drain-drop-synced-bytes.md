# `weir down` and `weir drain` dropped a failed file's synced bytes

Also: `remains-lost-by-down-or-drain`.

**How it showed.** Both gave 0 without a word.

**Cause.** The store saved only whole copies, and nothing moved the others.

**Fix.** Remains are sealed and saved with their length and recency. A node that is drained has another take them. One that cannot, since it is stopped with remains on its disk or is silent, is not wiped while any file has failed.
A first version wiped a paused node unseen, and refused a stopped one for parts of files that had since committed.

**Tests.** `copies remains::synced_bytes_come_back_after_down_and_up` and `a_drained_node_passes_its_synced_bytes_on`; `draining::a_silent_node_that_may_have_synced_bytes_is_not_drained` and `a_node_that_was_stopped_under_a_file_which_then_committed_is_drained`.

**Cost.** A new kind of record in the spill index. A stop also writes out the growing files. While a file has failed, draining a paused node on the same host needs `--force`.
