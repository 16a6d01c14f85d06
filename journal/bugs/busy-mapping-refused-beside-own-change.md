# A busy mapping is refused beside its own task's change

One process keeps changing a mapped `"close"` file, while another of the same task truncates it by path or writes it through a new descriptor. Now and then the task fails with "it has been written since this handle saw it", and the mapping gives `SIGBUS`. A lock does not help.

**Cause.** By reading: after a commit the change can come under another node id than the mapping's. The mapping's pages are written back before it, and count as up to date once they have been dropped after it. A page that is changed in between is written back while it counts as out of date.

**Test.** `handles mappings::a_task_resizes_a_file_beside_its_own_busy_mapping`.

**Open.** The task fails, where on a disk it would work; no wrong byte has been seen. No fix has been tried: letting such a page through could undo the other write. Make the change through the descriptor that was mapped, or while nothing changes the mapping.
