# A folder that had failed before an upgrade passed for whole

Under 0.4.0, tasks left folders half made and failed. After the upgrade, `weir wait` gave 0 for one as soon as its retry had started or failed too, or after `weir reset`.
A tester of the operator's commands found it.

**Cause.** The failures that outlast a retry's start and a reset were noted only as they happened, and 0.4.0 noted none.

**Fix.** When the first node of this release joins, the root group notes every failure that it lists.

**Test.** `commands upgrade::a_folder_that_failed_before_an_upgrade_stays_so_until_a_retry_succeeds`, on a cluster that 0.4.0 stored.
