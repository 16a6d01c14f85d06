# A dead founder blocked the next night

**How it showed.** After `weir down --discard` the first host died. The others made no catalog, `weir drain --force` waited for one, and a host file without that host was refused. A tester of the operator's commands found it.

**Cause.** A new catalog waits for its first five nodes, since an absent one may hold an old catalog. Nothing could take one out before then.

**Fix.** If all the others run and have never had a catalog, `weir drain --force` takes the node out of the folder. It stops them, and they begin at the next `weir up`.

**Failed attempt.** Taking an empty roster for the sign of that. A review found that a stored cluster has one too, until its catalog is back.

**Test.** `hosts ssh::a_first_host_that_has_died_since_the_discard_can_be_drained`, `commands members::a_forced_drain_does_not_take_a_stored_cluster_for_one_that_has_not_begun`.
