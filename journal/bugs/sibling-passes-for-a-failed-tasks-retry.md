# Another task passes for a failed task's retry, and its half store is confirmed

**Found by** independent testing of the operator's tools.

**How it shows.** `out/*.zarr` is saved, and its chunks commit on close. Each task writes `status` at the top of the mount, and then its own store.

```
weir run --step image -- sh image a      # fails after two chunks of four
weir wait --saved out/a.zarr             # 1
weir run --step image -- sh image b      # makes out/b.zarr, and succeeds
weir retries                             # No task has to be run again
weir wait --saved out/a.zarr             # 0, for two chunks
```

With a status file for each task, the task is listed and the wait gives 1. So it does with `--task`. It also happens with no shared file if both are runs of one command line, such as `image --next`.
A task's other failed files stay failed, while `weir retries | bash -e` gives 0.

**Cause.** A task that writes over any one failed file of an attempt has *mended* it (mount `will_write_over`). Its success takes that attempt out of the step's failures (core `root/steps/names.rs`, `count_by_name`) and out of `Unmended`, as a repeat's does.
Every folder that the attempt made then counts as whole, though nobody has written there.

**Open.** No fix has been tried.

**Test.** `open saving::a_task_that_rewrites_a_shared_file_is_no_retry_of_one_that_failed` is marked as known to fail.
