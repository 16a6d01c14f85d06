# A clean retry repeats the appends that a lost task had committed

**Found by** independent testing of the core: `clean-retry-doubles-rows-of-a-half-committed-task`.

**How it shows.** Step `w` has `retry = "clean"`, and `curves/*` commits on `"exit"`. Each of 3,000 files has one row.

```sh
job='for i in $(seq 3000); do echo tuesday >>curves/$i; done; touch /tmp/written; sleep 1'
weir run --node n1 --step w --task tuesday -- sh -c "$job" &
until [ -e /tmp/written ]; do sleep .01; done; weir wait curves/1; kill -9 $PID_OF_N1
weir run --node n2 --step w --task tuesday -- sh -c "$job"
```

The retry gives 0, and about 1,600 files have its row twice. With 200 files, all did. With 20, the task had ended before the kill. None has it twice if the node dies before the command exits.

It needs no lost node if a provisional success is taken back. A task appended to an `"exit"` file and left an `after` file, whose flag then failed. `weir retries` listed the task, and its clean retry gave 0 with the row twice.

**Cause.** A task's `"exit"` files commit [one by one](store-is-confirmed-before-its-subfolders-commit.md), before its success is logged or is final. A clean retry restores only failed files, and nothing tells it or the operator that its earlier attempt has committed others. Only an attempt of `weir work` commits all or none.

**Fix.** A task of a clean step now ends as an attempt does, by the way that a task with ranks has: its growing files are sealed, its success is logged with them, and then they commit, on its node or without it.
`retries repeats::a_clean_task_whose_node_dies_among_its_commits_…` tests that.
The first version also kept other tasks out of those files, as an attempt does, so a peer that appended at that moment got `EBUSY`. A reading of the code found that before any release, and a peer that was timed for it met it once in 40 tries. The peer now waits for the commit, or shares the file, as before. `clean_tasks_of_one_node_append_…` runs such peers, but cannot force that moment, and passed without this fix too.

**Cost.** Two more changes and two questions at the root group, for each such task that has a growing file at its end.

**Open.** A file under `after` or `closes`, or one that another task writes too, cannot be sealed, so a task that has one ends as before. To refuse it would break pipelines that work.
So does a task with over 8,192 growing files, since sealing wakes them all and logs them in one entry, and one whose node has [no room for that](clean-tasks-seal-past-the-memory-limit.md). Files that committed before the task ended, as under `"close"`, are its own to mend.

**Test.** `open commits::a_clean_retry_does_not_append_again_to_what_a_success_that_was_taken_back_had_committed` shows what is left, and is marked as known to fail.
