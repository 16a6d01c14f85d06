# A file that was opened ahead for one task failed another that wrote it

**How it showed.** A task had a small input open for reading, and changed it with `truncate`, or through a descriptor that it had opened earlier. Its next read gave `ESTALE` and failed it, because the file was on another task's [shelf](../opening-ahead.md). That task had never opened it. No release had this.

**Cause.** A read-only handle can follow its task's write only if no other task has its node id open, and the holder's handles count as their task's. They were recalled only by an `open` for writing.

**Fix.** They are also recalled wherever a node id is taken from other readers. That wait lasts at most 10 s, and then the read gets `ESTALE` as before. Without a limit it could be part of a circle: the truncation has the file's lock in the kernel, a removal waits for that with the directory's, and the holder waits for the directory's. The circle is reasoned, and was not seen.

**Test.** `handles shelf::a_writers_older_handle_follows_a_file_that_is_on_another_tasks_shelf`.

**Cost.** Such a write ends the other task's session.
