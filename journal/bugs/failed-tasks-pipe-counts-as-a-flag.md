# A failed task's FIFO counts as a flag

**Found by** independent testing of the pipeline file's rules: `failed-tasks-pipe-counts-as-a-flag`.

**How it shows.** A FIFO counts as an `"exit"` flag for `after` as soon as it is made, even if its task then fails.

**Cause**, from reading the code. A FIFO has no maker, so `committed` in `awaiting/paths.rs` takes it at once.

**Fix.** A FIFO records its task, and counts when a link would: at once under `"close"`, and otherwise once that task has succeeded. `weir wait` goes by the same test.

**Cost.** One stored field at level 12. A task that runs all night and makes its flags as FIFOs must give their names `commit = "close"`.

**Test.** `firing flags::the_fifo_of_a_task_that_fails_is_no_flag`.
