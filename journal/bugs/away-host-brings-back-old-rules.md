# A host that had missed new rules brought the old ones back

**How it showed.** On hosts with their own copies of the folder, the first was away from a `weir apply` until a `weir down --discard`. The next night ran by the old rules, and so without their `save_to`.
The same happened if the rules were applied and discarded on a host and the cluster was started over ssh, or if only one host's `weir up` was given the new file.

**Cause.** A new catalog took its rules from the host that led it, and `weir up` over ssh overwrote each host's with its own. Nothing said which were newer.

**Fix.** A copy of the folder notes when its rules came, in `pipeline.date`. The first node collects the rules as it asks who is blank, and gives the founders the newest. A start over ssh leaves newer ones in place.

**Tests.** In `hosts ssh`: `a_host_that_was_away_from_new_rules_until_a_discard_does_not_bring_the_old_ones_back`, `rules_that_one_host_is_started_with_after_a_discard_are_the_new_catalogs` and
`rules_that_a_host_applied_and_discarded_with_outlive_a_start_over_ssh`.

**Second fix.** Each host dated the rules by its own clock, so one that was ahead could still bring older ones back. The catalog now gives the date: that of the rules which it was founded with, plus one for each `weir apply`.
Every founding needs the first five nodes, and starts from the newest date that any has. `nor_does_it_if_its_clock_is_ahead` covers it. Making the rules' version itself the date was rejected, since `weir status` shows that.

**Cost.** Protocol 8, and a stored field of level 13. A founder that restarts in the moment of founding goes by its own copy.

**Limit.** Two hosts that are each given a pipeline file while the cluster is discarded have only their clocks to order them, as has a catalog from before 0.12.0 until its discard. The last `weir up --pipeline` puts its file in force in any case.
