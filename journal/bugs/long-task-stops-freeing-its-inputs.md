# A long task stops freeing its inputs

**Found by** independent testing of load and size: `long-task-stops-freeing-its-inputs`.

**How it shows.** Once a task has written 65,536 files, an output that it renames into place no longer frees its input under `until`.

**Cause**, from reading the code. `Made::wrote` keeps only a task's first 65,536 generations, deleted ones too, so a later output passes for another task's. The generation's logged author would tell.

**Open.** A rename now also goes by the commit's signature, which should free the input. The reproducer did not finish on an unoptimised build, so that is not confirmed. Saving still asks the bounded record.

**No test.** It needs 66,000 creates, and minutes.
