# A read-only handle misses what its task has not synced in a mapping

**Open.** Under a lock, a task opens a committed file to read, and then changes it through a shared mapping. The first handle shows the old bytes until `msync`, a `close`, or the task's next lock or `open` of the file. A disk shows the new ones at once.

**Cause.** The two have different node ids, and the kernel tells a server nothing of a changed page.

**Test.** `handles mappings::a_handle_that_was_open_before_shows_what_its_task_has_left_in_a_mapping`.

Writing the pages back first [mended every call that reaches the server](own-mapping-and-second-descriptor-disagree.md) and opens or changes the file. That cannot serve reads: one from a mapping, a ring or the page cache sends no request.
