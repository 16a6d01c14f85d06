# A task that only touched a growing output freed what it had looked at

**Found by** independent testing of the core.

**How it showed.** Under `until`, a task of another step looked at a chunk that the writer had skipped, and ran `touch` on the growing output. The commit freed that chunk.

**Cause.** A commit takes the inputs of every task that has opened the file for writing.

**Fix.** One that joins the output of a rule's `writer`, and is not of that step, counts for nothing.

**Test.** `keeping until::a_task_of_another_step_frees_nothing_by_touching_a_growing_output`. Its reproducer showed the loss without the fix.

**Cost.** The inputs of such a task stay, even if it has written there.

**Left open in 0.11.0.** It still happens if the task is of the writer's own step, if no rule names a writer, or if the shell that opened the output had read the input itself.
To count only tasks that have changed the file needs every way of writing to say which task it was for, or inputs would stay for good in plain use. There was no time to check that.
`open steps::a_task_frees_nothing_by_touching_its_own_steps_output` marks it.

**Ended in 0.12.0.** Only the first task that opens an output now counts, which ended the routes that were still open: see [freeing on evidence](../freeing-on-evidence.md). The test is `keeping evidence::a_task_frees_nothing_by_touching_its_own_steps_output`. A shell outside any task that reads an input and creates the output is that output's creator, and frees it.
