# A discard brought back the old rules

**How it showed.** On hosts with their own copies of the folder, `weir apply` added a `save_to`. After `weir down --discard` the next night ran by the old rules, and was discarded unsaved, with status 0. A tester of the operator's commands found it.

**Cause.** Only the host that ran the command wrote the rules down, and a new catalog takes them from whichever founder leads.

**Fix.** Each server keeps the rules in force in its host's copy. A discard of a stopped cluster over ssh fetches them from the hosts. [A host that has missed the change](away-host-brings-back-old-rules.md) needed more.

**Test.** `hosts ssh::rules_that_one_host_applied_outlive_a_discard`, and `rules_that_a_host_applied_outlive_a_discard_of_the_stopped_cluster_over_ssh`.
