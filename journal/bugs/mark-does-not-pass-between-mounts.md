# A mark does not pass between two mounts that one task uses

**How it shows.** Several nodes share a host. A task opens an incomplete file through one node's mount, and writes through another's. The output has no mark, and is saved with no note.

**Cause.** Each node keeps the marks of what the task has opened there, and neither tells the other.

**Open.** It needs the same exchange as [a write through another mount](write-through-another-mount-is-lost-with-status-0.md). Use `$WEIR_MOUNT` for both.

**Test.** `faults short::a_mark_passes_between_two_mounts_that_one_task_uses`, which is expected to fail.
