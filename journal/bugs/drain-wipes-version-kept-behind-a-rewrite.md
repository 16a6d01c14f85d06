# A drain wiped the version that was kept behind a failed rewrite

**How it showed.** Both holders of a file were stopped, and a rewrite of it had failed. `weir status` counted nothing as lost, and `weir drain` wiped both disks without `--force`.
A tester of the operator's commands found it.

**Cause.** Only a name's current generation counted as lost.

**Fix.** Every generation that a name keeps does. It counts among the committed files too, as a lost one that was deleted does.

**Test.** `a_version_that_is_kept_behind_a_failed_rewrite_counts_as_lost_while_its_holders_are_away`.

**Cost.** A lost file that is being written again counts as lost until the new version commits.
