# A failed task's FIFO counts as a flag

**Found by** independent testing of the pipeline file's rules: `failed-tasks-pipe-counts-as-a-flag`.

**How it shows.** A FIFO counts as an `"exit"` flag for `after` as soon as it is made, even if its task then fails.

**Cause**, from reading the code. A FIFO has no maker, so `committed` in `awaiting/paths.rs` takes it at once.

**Open.** No fix has been tried.

**Test.** `open commits::the_fifo_of_a_task_that_fails_is_no_flag`, which is marked as known to fail.
