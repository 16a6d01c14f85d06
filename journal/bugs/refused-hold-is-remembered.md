# A hold that came after the rise was remembered, so no server started

**How it showed.** A cluster had risen to level 11. `weir up --max-level 10` failed, as it must. But so did every later `weir up`, until one was given `--max-level 11`.

**Cause.** `weir up` stored the hold before it started any server, and only the servers compared it with the cluster's level.

**Fix.** Before it changes anything, `weir up` compares a hold with what the running servers say, and with the headers of the logs on its host.
Forgetting a hold whenever a start fails was rejected: after a failure with another cause, the next start would raise the level, which cannot be undone.

**Limit.** If no server answers and no log is on that host, or [on one that it can reach](refused-hold-keeps-a-cluster-down.md), the level is not known. The hold is then kept, for the same reason, and the servers' refusal says how to raise it.

**Test.** `commands levels::a_hold_that_comes_after_the_rise_is_refused_and_not_remembered`.
