# A folder that had failed before an upgrade passed for whole

Under 0.4.0, tasks left folders half made and failed. After the upgrade, `weir wait` gave 0 for one as soon as its retry had started or failed too, or after `weir reset`.
A tester of the operator's commands found it.

**Cause.** The failures that outlast a retry's start and a reset were noted only as they happened, and 0.4.0 noted none.

**Fix.** When the first node of this release joins, the root group notes every failure that it lists.
A review of that fix found that 0.4.0 lists only a task's last attempt, while a folder names its first. So a question about a folder's maker now gives the maker's key,
and the last attempt from 0.4.0, failed or still running, answers for that night's earlier ones.

**What no fix can reach.** A `weir reset` under 0.4.0 erased its failures and its successes alike. Nothing tells the folders of the two apart, and to refuse both would fail every reader of an earlier night's results.
So a folder that had failed before such a reset passes for whole, as it did under 0.4.0. Remove it, or write it again.

**Tests.** `commands upgrade::a_folder_that_failed_before_an_upgrade_stays_so_until_a_retry_succeeds` and `a_folder_whose_retry_had_not_succeeded_before_an_upgrade_is_not_whole`, on a cluster that 0.4.0 stored.

The folder from before a reset has no test, since what 0.4.0 stored of it is just what it stored of a whole one.
