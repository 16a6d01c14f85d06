# A shard ignored the roster after a second re-forming

**How it showed.** Simulator seed 91001459: the root group was formed again twice, and one shard never followed the second roster. It listed no holder again, and its files stayed lost.

**Cause.** A re-formed root starts above every version that a node reports. The only trace of the first was in a shard's entry that had not been committed, and reports left those out. The second started lower, and the entry was then applied.

**Fix.** `Group::root_version` reads the entries that have not been applied too.

**Tests.** core `group::tests::a_roster_in_an_entry_that_is_not_committed_counts_as_a_trace`.
