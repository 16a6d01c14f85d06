# A long task stops freeing its inputs

**Found by** independent testing of load and size: `long-task-stops-freeing-its-inputs`.

**How it shows.** Once a task has written 65,536 files, an output that it renames into place no longer frees its input under `until`.

**Cause**, from reading the code. `Made::wrote` keeps only a task's first 65,536 generations, deleted ones too, so a later output passes for another task's. The generation's logged author would tell.

**Open.** No fix has been tried.

**No test.** It needs 66,000 creates, and minutes.
