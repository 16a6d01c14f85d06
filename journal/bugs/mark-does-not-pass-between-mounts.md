# A mark did not pass between two mounts that one task used

**How it shows.** Several nodes share a host. A task opens an incomplete file through one node's mount, and writes through another's. The output has no mark, and is saved with no note.

**Cause.** Each node keeps the marks of what the task has opened there, and neither tells the other.

**Fix.** A task [changes nothing through another node's mount](write-through-another-mount-is-lost-with-status-0.md). It also gets `EPERM` there when it opens a file that is marked, or that has not committed and so may yet be, and when it lists a directory that has fired short.

**Tests.** `faults short::a_task_cannot_take_what_is_incomplete_from_one_mount_to_another`, `handles outsiders::a_task_reads_only_committed_files_through_another_mount`.
