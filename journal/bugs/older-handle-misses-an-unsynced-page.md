# A read-only handle missed what its task had not synced in a mapping

Under a lock, a task opened a committed file to read, and then changed it through a shared mapping. The first handle showed the old bytes until `msync`, a `close`, or the task's next lock or `open` of the file. A disk shows the new ones at once.

**Cause.** The two had different node ids, and the kernel tells a server nothing of a changed page.

**Fix.** Under an exclusive lock, whichever is opened later gets the other's node id, unless another task has the writers' id open. And a read that reaches the server first has its task's changed pages written back.
All reads do, of a handle that was opened once its file had had a lock on that node, or its task had mapped it. Such a handle gets no ring beside a mapping.

An older handle reads through the page cache. With `FUSE_AUTO_INVAL_DATA` the kernel asks for the attributes before each such read, unless it may keep them. It may not once a lock has tied the handle to a mapping, and the changed pages are written back before the answer.

**Test.** `handles mappings::a_handle_that_only_reads_shows…`. `a_read_only_mapping_shows_another_although…` is expected to fail.

**Open.** The old bytes still show if the two ids differ and the older handle is itself mapped, or is read by `sendfile`. Neither sends a request, and an open file cannot change its id. `msync` before the read avoids it, and so does opening the file under the lock.

Only one id for both could mend that, and it must be chosen before any lock says that it is wanted. That was built: a task's read-write handle got the id of its read-only one. It mended the test, and broke two pipelines that use no lock on the file.
Of two tasks of a step that each read a header and then filled their part of a mapping, one got `ESTALE`. And a reader that had once opened the file read-write read another step's uncommitted bytes.

**Cost.** A read through such a handle drops its bytes' pages from the mapping, or all of them if it is cached. Other cached reads make a request twice a second, or each time if the file has several names. The kernel drops a file's pages when it sees a new time of change.
