# A link counted as committed

`weir wait` and a file's `after` ended at once for a link to a growing file.

**Cause.** The wait stopped at the first link.

**Fix.** It follows links within the mounts. One that leads out of them counts as committed.

**Test.** `waits paths::a_link_is_as_committed_as_what_it_leads_to`.
