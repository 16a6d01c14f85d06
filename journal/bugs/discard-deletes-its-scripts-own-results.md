# A discard deleted the results of its own script

**Found by** independent testing of the operator's tools: `discard-deletes-its-scripts-own-results`.

**How it showed.** A script redirected a task's output to a saved file under `"exit"`, and ended with a wait and a discard. All gave 0, and the result was gone.

**Cause.** The file was waiting for the script's own shell to end, and the discard counted only committed files.

**Fix.** The first discard is refused while a file under `save_to` grows, unless all its writers are tasks that have not succeeded. Those are told that they have failed. The first version was put off by any running task (`any-running-task-lets-a-discard-take-a-finished-tasks-result`); `saving proofs::another_running_task_does_not_let_a_discard_take_a_finished_ones_result` covers that.

**Cost.** A stop lists the mount if any file is growing.

**Tests.** `saving proofs::a_discard_is_refused_while_its_scripts_own_result_has_yet_to_commit`.
