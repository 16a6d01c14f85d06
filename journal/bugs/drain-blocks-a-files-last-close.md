# A drain blocks a file's last close

**Found by** independent testing of the operator's tools: `drain-blocks-a-files-last-close`.

**How it showed.** Four nodes; `table` has `commit = { closes = 2 }`.
1. A task on n4 appends to it and gives 0.
2. `weir drain n4` says "waiting for its 0 tasks and 1 growing file to end", for ever.
3. The second task is refused on n4 ("being drained; run the task on another"), and gets `EBUSY` on n1.

Interrupting the drain and `weir up` leave n4 `draining`. Only `--force` or a restart of n4 ends that, and by the manual both fail the file, with the rows of a task that succeeded.

**Promise.** M5: nodes are drained during a night with no loss.

**Cause.** `check_open` (`crates/weirfs/src/server/mod.rs:216`) refuses all tasks from the drain's start, while `work_left` (`commands/members.rs`) waits for files that only new tasks on that node can commit. A fix: take tasks of the writer's step while such a file grows, or refuse the drain and say why; and let a drain be called off without a restart.

**Open.** No fix has been tried.

**Test.** `open commands::a_drain_lets_a_file_have_its_last_close`, which is marked as known to fail.
