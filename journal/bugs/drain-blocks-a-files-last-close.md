# A drain blocks a file's last close

**Found by** independent testing of the operator's tools: `drain-blocks-a-files-last-close`.

**How it showed.** Four nodes; `table` has `commit = { closes = 2 }`.
1. A task on n4 appends to it and gives 0.
2. `weir drain n4` says "waiting for its 0 tasks and 1 growing file to end", for ever.
3. The second task is refused on n4 ("being drained; run the task on another"), and gets `EBUSY` on n1.

Interrupting the drain and `weir up` leave n4 `draining`. Only `--force` or a restart of n4 ends that, and by the manual both fail the file, with the rows of a task that succeeded.

**Promise.** M5: nodes are drained during a night with no loss.

**Cause.** The node refused all tasks from the drain's start, while the drain waited for a file that only a new task on that node could commit.

**Fix.** A node that is being drained takes a task of the file's writer step, or of any if the rule names none, while a file there lacks closes and has no running task.

**Cost.** weir cannot know which file a task will write, so others of that step get in too, and the drain waits for them.

**Test.** `commands members::a_drain_lets_a_file_have_its_last_close`.
