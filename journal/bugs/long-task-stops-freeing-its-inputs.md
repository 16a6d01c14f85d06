# A long task stopped freeing its inputs

**Found by** independent testing of load and size: `long-task-stops-freeing-its-inputs`.

**How it shows.** Once a task has written 65,536 files, an output that it renames into place no longer frees its input under `until`.

**Cause**, from reading the code. `Made::wrote` keeps only a task's first 65,536 generations, deleted ones too, so a later output passes for another task's. The generation's logged author would tell.

**Fix.** A rename and a removal also go by the signature that a commit keeps of its task. So the input is freed, and a temporary name leaves `save_to`. It costs nothing.

**Test.** The mount's `a_task_knows_its_file_after_any_number_of_others`. On real servers it needs 66,000 creates, and minutes.
