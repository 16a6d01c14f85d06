# A read-only handle missed what its task had not synced in a mapping

Under a lock, a task opened a committed file to read, and then changed it through a shared mapping. The first handle showed the old bytes until `msync`, a `close`, or the task's next lock or `open` of the file. A disk shows the new ones at once.

**Cause.** The two had different node ids, and the kernel tells a server nothing of a changed page.

**Fix.** Under an exclusive lock, whichever is opened later gets the other's node id, unless another task has the writers' id open. And a read that reaches the server first has its task's changed pages written back.
All reads do, of a handle that was opened once its file had had a lock on that node, or its task had mapped it. Such a handle gets no ring beside a mapping.

An older handle reads through the page cache, and asks for the size only if it reads past the end. Once a lock has tied it to a mapping, the changed pages are written back before that answer.

With no such lock, [a page is cached under only one of the two ids](../older-handles.md#mappings), and whichever asks takes it from the other.

**Test.** `handles mappings::a_handle_that_only_reads_shows…`, `a_handle_shows_a_mapping_although…`, `a_read_only_mapping_shows_another_although…` and `older::`.

**Failed attempts.** These were for an older handle that reads short of the end, is itself mapped, or is read by `sendfile`. None of those sends a request for a page that it has.

`FUSE_AUTO_INVAL_DATA` makes each cached read ask first. That was built, mended the reads but not the mappings, and was undone: it holds for the whole mount, and has the kernel drop a file's pages at each new time of change.
Each `fstat` then wrote back and dropped a whole changed mapping, which made an ordinary program 50 times as slow (`stat-drops-a-whole-mapping`).

One id for both must be chosen before any lock says that it is wanted. That was built: a task's read-write handle got the id of its read-only one. It mended the test, and broke two pipelines that use no lock on the file.
Of two tasks of a step that each read a header and then filled their part of a mapping, one got `ESTALE`. And a reader that had once opened the file read-write read another step's uncommitted bytes.

**Cost.** A read through such a handle drops its bytes' pages from the mapping, or all of them if it is cached.
