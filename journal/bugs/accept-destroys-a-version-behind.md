# `weir accept` destroyed a running task's file

A failed file had been renamed over one that a task was still writing. After `weir accept`, that task gave 0 with no output, and its input was freed.

**Found by** a design review, and independent testing of its leads. Reproducers: `accept-destroys-a-running-tasks-file`.

**Cause.** The command looked only for a previous version, and the log replaced the whole entry.

**Fix.** Both refuse while the entry keeps any other generation that has committed or still may.

**Test.** `keeping restores::accept_leaves_a_version_that_grows_behind_the_failed_one`.
