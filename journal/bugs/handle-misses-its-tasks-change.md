# A descriptor did not show its own task's append

**How it showed.** A task read a list while it appended to that through its shell's `>>`, and met end-of-file early. An `O_PATH` descriptor gave the old size after its task's append. Found by independent testing of the client, and of kernels.

**Cause.** A write moved along only the readers of the task that had opened its descriptor. An `O_PATH` descriptor has no handle to move.

**Fix.** A write also moves its caller's readers. `fstat` of a generation that the caller's task has rewritten gets `ESTALE`.

**Tests.** `calls small::a_handle_shows_what_its_task_appends_through_its_shells_descriptor` and `a_path_descriptor_does_not_give_the_size_from_before_its_tasks_append`.

**What is left.** A descriptor that a task has from its shell, such as its standard input, is moved by a lock but not by the task's own write. Independent testing showed that for a read-write one too (`inherited-read-write-handle-misses-its-tasks-write`).
`open handles::a_task_sees_its_own_append_through_its_standard_input` shows that, and is marked as known to fail.

**A fix that was undone.** A first write moved the inherited readers too. But one handle serves all who share the descriptor, and independent testing showed two worse bugs.
A listed reader got half of the rewrite and a false end-of-file (`inherited-handle-gives-a-listed-reader-half-a-rewrite`). And a failed task's append ended its shell's loop with status 0 (`clean-retry-leaves-its-drivers-list-failed`).
`ESTALE` would end that loop too. `calls older::a_drivers_loop_outlasts_a_task_that_appends_to_its_list_and_fails` guards against the move.

**Answering by the caller** was reasoned about too, and not built: `ESTALE` for the task that wrote, and the old bytes for all others. The kernel serves such a handle from pages that every reader of that generation shares, and sends no request for those that it has.
So any other reader would bring the old bytes back unseen. To refuse the task's write would fail each task of a loop that appends to its list and never reads its standard input.
