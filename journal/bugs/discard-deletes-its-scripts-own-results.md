# A discard deleted the results of its own script

**Found by** independent testing of the operator's tools: `discard-deletes-its-scripts-own-results`.

**How it showed.** A script redirected a task's output to a saved file under `"exit"`, and ended with a wait and a discard. All gave 0, and the result was gone.

**Cause.** The file was waiting for the script's own shell to end, and the discard counted only committed files.

**Fix.** The first discard is refused while a file under `save_to` grows, unless a task has started it and tasks are running. Such a task is told that it has failed.

**Cost.** A stop lists the mount if any file is growing.

**Tests.** `saving proofs::a_discard_is_refused_while_its_scripts_own_result_has_yet_to_commit`.
