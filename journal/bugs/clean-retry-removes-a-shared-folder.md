# A clean retry removes a folder that others use

**Found by** the simulator's reference model.

**How it shows.** A task makes a folder with no rule, and fails while that is empty. Its clean retry removes it. Another task that has run `mkdir -p` on it then gets `ENOENT`.

**Cause.** The other task's `mkdir -p` ends at a lookup, so nothing records that it wants the folder.

**Open.** To leave the folder would give `EEXIST` to each retry that begins with a plain `mkdir`. Both answers are errors, and only this one has a way round: make the folder beforehand, or give it a rule.

**Test.** `open steps::a_clean_retry_leaves_a_folder_that_another_task_is_about_to_fill`, which is marked.
