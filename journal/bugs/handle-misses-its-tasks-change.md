# A descriptor did not show its own task's append

**How it showed.** A task read a list while it appended to that through its shell's `>>`, and met end-of-file early. An `O_PATH` descriptor gave the old size after its task's append. Found by independent testing of the client, and of kernels.

**Cause.** A write moved along only the readers of the task that had opened its descriptor. An `O_PATH` descriptor has no handle to move.

**Fix.** A write also moves its caller's readers. `fstat` of a generation that the caller's task has rewritten gets `ESTALE`.

**Tests.** `calls small::a_handle_shows_what_its_task_appends_through_its_shells_descriptor` and `a_path_descriptor_does_not_give_the_size_from_before_its_tasks_append`.

**Inherited descriptors.** A reading descriptor that a task had from its shell, such as its standard input, missed the task's own write. A first write now moves those too.
It costs a look at the caller's descriptors, where a task above it reads the file. The shell then sees the task's bytes.
If those fail, the handle goes back to its old generation. Independent testing showed that it had stayed, which ended the shell's loop (`clean-retry-leaves-its-drivers-list-failed`). `calls older::a_drivers_loop_outlasts_a_task_that_appends_to_its_list_and_fails` guards that.
The tests are `calls older::a_task_sees_its_own_append_through_its_standard_input` and `a_tasks_write_leaves_a_handle_that_it_has_not_inherited`.

**Reproducers.** `client/handle-misses-its-tasks-redirected-output.sh` and `kernels/path-descriptor-gives-an-old-size.sh`.
