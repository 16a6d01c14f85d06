# Over ssh, `down --discard` deleted unsaved results

**How it showed.** The hosts had their own copies of the folder, and had been rebooted while the archive was away. `weir down --discard` on the login host gave 0, and wiped results that `save_to` lacked. A tester of the operator's commands found it.

**Cause.** Servers left [their mark](discard-deletes-unsaved-results.md) in their own hosts' copies, and the command looked only in its own.

**Fix.** With no catalog to ask, the command fetches the hosts' marks over ssh. A server removes its mark when `weir down` tells it that all is saved. A review found that this failed if no host answered, so `weir up` and `weir apply` also leave the mark in their own copy.

**Test.** `hosts ssh::a_discard_asks_stopped_hosts_whether_results_may_be_unsaved`, and `a_discard_that_reaches_no_host_is_refused_while_results_may_be_unsaved`.

**Cost.** One more ssh to each host for a discard of a stopped cluster. After the upgrade, an older mark has such a discard refused once.
