# A disk from before a discard replaced the next night

**How it showed.** One restored disk brought the discarded files back, and the second night's went.

**Cause.** Each founding has the same seats and starts at the same term, so the older log won elections.

**Fix.** A group's first leader logs a random *lineage*. Logs of another lineage count as absent, and a log that is not of its own bookmark's lineage never wakes. A first try read the lineage only from applied entries, and failed for an idle shard, whose followers had not stored that it was committed.

**Tests.** `disks old::a_disk_from_before_a_discard_counts_as_empty`, with and without bookmarks.

**Cost.** Format: a command, and a field in snapshots. A stored cluster gets its lineages at its first start.
