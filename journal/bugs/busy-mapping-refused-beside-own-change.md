# A busy mapping was refused beside its own task's change

One process kept changing a mapped `"close"` file, while another of the same task truncated it by path or wrote it through a new descriptor. Now and then the task failed with "it has been written since this handle saw it", and the mapping gave `SIGBUS`.

**Cause.** The change came under another node id than the mapping's. The mapping's pages counted as up to date only once they had been dropped after it. A page that was changed in between was written back while it counted as out of date.

**Fix.** A truncation by path or by `open` gets the node id of its task's read-write handles. A write under another id, as an append is, leaves their pages up to date: until those have been dropped, write-backs skip its bytes.

**Test.** `handles mappings::a_task_resizes_a_file_beside_its_own_busy_mapping` and `a_task_appends_to…`, and for what is left, `…_through_an_appending_handle_…`.

**Open.** A change of size under another id can still fail the task so: `ftruncate` on a descriptor that only appends or is older than the mapping's, or any truncation while another task shares the mapping's id. No wrong byte has been seen.
A truncation waits only 1 s for other ids' pages, since they may be waiting for it, so it cannot vouch for them as a write does. Use the descriptor that was mapped.
