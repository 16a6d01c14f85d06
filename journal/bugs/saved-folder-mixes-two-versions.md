# A store that was changed in place kept its deleted chunks

**How it showed.** The archive held a store that never existed.

**Cause.** Another task's deletion never changed the archive.

**Fix.** When a task succeeds, what it deleted from a saved folder in which it also wrote is set aside.

**Cost.** A task that deletes the last result in such a folder and writes the next looks the same, so the last goes to `.weir-replaced`.

**Tests.** `saving folders::what_a_task_deletes_from_a_folder_that_it_changes_is_set_aside`.
