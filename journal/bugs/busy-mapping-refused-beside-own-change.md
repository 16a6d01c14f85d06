# A busy mapping was refused beside its own task's change

One process kept changing a mapped `"close"` file, while another of the same task truncated it by path or wrote it through a new descriptor. Now and then the task failed with "it has been written since this handle saw it", and the mapping gave `SIGBUS`.

**Cause.** The change came under another node id than the mapping's. The mapping's pages counted as up to date only once they had been dropped after it. A page that was changed in between was written back while it counted as out of date.

**Fix.** A truncation by path or by `open` gets the node id of its task's read-write handles. A write under another id, as an append is, leaves their pages up to date: until those have been dropped, write-backs skip its bytes.

A change of size under another id, as `ftruncate` on a descriptor that appends, does the same: write-backs skip what it is cutting off. It waits only 1 s for other ids' pages, since they may be waiting for it.
If a cut's wait runs out, those pages count as out of date until they have been dropped, because a write-back may by then be newer than the cut. That has not been seen.

**Test.** `handles mappings::a_task_resizes_a_file…`, `a_task_appends_to…` and `a_busy_mapping_writes_nothing_back…`.
