# Forced drains let an old log go on without `--accept-loss`

**How it showed.** Found by reading the fix for [a drain that could not start](drain-cannot-end-lost-majority.md), and never released. With two of three nodes down, `weir drain --force` of both made the third serve
older files from a log that had missed changes. The drains then failed, since too few nodes would stay.

**Cause.** A node that was given up needed no bookmark, so the empty set of bookmarks vouched for any log.

**Fix.** That holds only while at most half as many nodes are given up as there are voters. Every commit was then on a voter that has answered. Otherwise the group waits for the operator, and the drain says so.
Reading the absent node's bookmark was rejected: a host's own copy of the cluster's folder may have a stale one.

**Tests.** `disks lost::draining_most_voters_does_not_vouch_for_a_log_that_missed_changes`.
