# Each folder that a task made and removed leaked 850 bytes

**How it showed.** With any `save_to` rule, an empty server of 32 MiB grew past 128.

**Cause.** The table of names that the kernel may remember kept an entry whose record a task still held, and never looked again.

**Fix.** That table is gone, with the short cut that it served. The reproducer shows under 30 bytes a folder.

**Test.** `memory heap::folders_that_tasks_make_and_remove_leave_nothing_in_memory`. It demands that the growth levels off within 30,000 folders.
