# A group that had lost most of its disks served older files

**How it showed.** Deleted and older files were read with status 0. Also `wiped-voters-bring-old-bytes-back`.

**Cause.** The roll call's heir went on from its log, however old.

**Fix.** It goes on by itself only if the lost nodes' bookmarks vouch for that log, and otherwise waits for `weir up --accept-loss`. See [old disks](../old-disks.md).

**Tests.** `disks lost::`, and the simulator's `a_node_that_was_cut_off_does_not_go_on_alone_without_the_operator`.

**Cost.** An unattended night stops in these cases.
