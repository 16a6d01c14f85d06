# An output that was replaced before its commit freed its input

**Found by** independent testing of the core: `replaced-output-frees-its-input` and `emptied-output-frees-an-unopened-input`.

**How it showed.** A task left an output that waited under `after`. Another task renamed a file over it, or emptied it. The commit then freed the first task's input, though no file had its bytes.

**Cause.** Only a removal took a task's claim back, under `"until-read"` and under `until`.

**Fix.** Both now ask whether the file still has that task's work. It has not once it is removed, has lost its name to another file, or was cut to nothing after the task's end.

**Cost.** The input also stays if the later task had copied the output into its own version. Tasks that run at the same time keep their claims, since each may open a shared file with `O_TRUNC`.

**Test.** `keeping until::an_output_that_is_replaced_or_emptied_before_its_commit_frees_nothing`.
