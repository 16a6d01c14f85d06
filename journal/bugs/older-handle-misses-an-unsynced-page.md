# A read-only handle missed what its task had not synced in a mapping

Under a lock, a task opened a committed file to read, and then changed it through a shared mapping. The first handle showed the old bytes until `msync`, a `close`, or the task's next lock or `open` of the file. A disk shows the new ones at once.

**Cause.** The two had different node ids, and the kernel tells a server nothing of a changed page.

**Fix.** Under an exclusive lock, whichever is opened later gets the other's node id, unless another task has the writers' id open. And a read that reaches the server first has its task's changed pages written back.
All reads do, of a handle that was opened once its file had had a lock on that node. Such a handle gets no ring beside a mapping.

**Test.** `handles mappings::a_handle_that_only_reads_shows…`, and for what is left, `a_handle_shows_a_mapping_although…`.

**Open.** The old bytes still show if the two ids differ and the reading handle goes through the page cache, or is itself mapped: as when both were opened before the file's first lock. Such a read sends no request, and an open file cannot change its id.
Failing the task at the write-back would also fail one that read first and changed the page afterwards. `msync` before the read avoids it.

**Cost.** A read through such a handle drops its bytes' pages from the mapping.
