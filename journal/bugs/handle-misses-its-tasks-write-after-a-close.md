# A handle on a removed file can miss its task's write

**Found by** independent testing of the fixes for 0.11.0: `handle-misses-its-tasks-write-after-a-close`.

**How it showed** (fcef23f0, 19 of 40 rounds; 22 on 0.10.0; no fault and no rule). A task opens a committed file of 8,893 bytes read-write, and twice read-only. It takes `flock` on another file.
It then closes one read-only descriptor, unlinks the file, and writes at its end. A `pread` of the other read-only descriptor gives the old bytes and end-of-file, with no `ESTALE`.
It passes if nothing is closed (the control), or if the file keeps its name.

**Promise.** J8 and K3.

**Cause.** The lock made the readers' FUSE inode private, and that remembered only one of them, chosen by chance. Once that one was closed, GETATTR gave the removed name's size, at which the kernel ended the other's read.

**Fix.** The inode remembers all that were open through it, and goes by one that still is.

**Cost.** None.

**Test.** `calls older::a_reader_shows_its_tasks_write_whichever_of_the_others_are_closed`.
