# A host that had missed new rules brought the old ones back

**How it showed.** On hosts with their own copies of the folder, the first was away from a `weir apply` until a `weir down --discard`. The next night ran by the old rules, and so without their `save_to`.
The same happened if the rules were applied and discarded on a host and the cluster was started over ssh, or if only one host's `weir up` was given the new file.

**Cause.** A new catalog took its rules from the host that led it, and `weir up` over ssh overwrote each host's with its own. Nothing said which were newer.

**Fix.** A copy of the folder notes when its rules came, in `pipeline.date`. The first node collects the rules as it asks who is blank, and gives the founders the newest. A start over ssh leaves newer ones in place.

**Tests.** In `hosts ssh`: `a_host_that_was_away_from_new_rules_until_a_discard_does_not_bring_the_old_ones_back`, `rules_that_one_host_is_started_with_after_a_discard_are_the_new_catalogs` and
`rules_that_a_host_applied_and_discarded_with_outlive_a_start_over_ssh`.

**Cost.** Protocol 8. The dates are the hosts' own, and only grow on each. So a clock that is ahead by more than the time between two changes can still favour the older. A founder that restarts in the moment of founding goes by its own copy.

**Open.** A counter cannot take the clock's place: two copies of the folder that were each given rules while the cluster was stopped have nothing else to be ordered by.
`hosts ssh::nor_does_it_if_its_clock_is_ahead` is marked as known to fail.
