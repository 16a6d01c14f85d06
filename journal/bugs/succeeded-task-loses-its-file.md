# A success outlived its output

Reproducers: `succeeded-task-loses-its-file`, `input-freed-before-output-commits`.

A task exited 0 with a file under `after` still growing. Its input was freed at once. When its node died, the step stayed succeeded and `weir retries` listed nothing.

**Cause.** The root kept nothing of a success.

**Fix.** A success that leaves files growing is provisional. Its inputs are marked as read only when those have committed. If one fails, or the node is lost, the root takes the success back and lists the task. It counts towards its step meanwhile: a `closes` file waits for its step's end, and an `after` rule may name a directory that does.
So an `"exit"` directory may fire on it, but not while the output is a member. Its other members are committed by then, and the retry may write them again.

**Test.** `tasks endings::a_success_frees_its_input_only_once_its_output_commits`, `a_success_is_taken_back_if_its_output_fails`.

**Cost.** One more entry in the root's log for such a task.
