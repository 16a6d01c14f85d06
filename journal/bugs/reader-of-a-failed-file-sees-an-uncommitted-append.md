# A reader of a failed file saw another task's uncommitted append

**How it showed.** Two tasks of one step on one node opened a failed file, one with `O_RDONLY` and one with `O_RDWR`. After `weir salvage --restore`, the second locked the file and appended to it. The first held no lock, and read the uncommitted bytes and then end-of-file. A task of another step got `EIO`, which is right.

**Cause.** Every open of a failed file asked for the writers' node id, even one that could only read. The handles on that id all see the same generation, so the writer's lock and append moved the reader too.

**Fix.** A read-only open of a failed file gets a node id of its own, so another task's lock does not move it.

**Test.** `handles failed::a_reader_of_a_failed_file_is_not_taken_along_by_another_tasks_lock`, which failed before. It also checks that the reader's own lock then gives it the committed file.

**Cost.** One node id for each such open.
