# File semantics under the simulator

## The ten bugs to put back

This list was committed before the model was written. Each bug's fix is in code that the simulator links.

1. [failed-rename-removes-the-empty-target](bugs/failed-rename-removes-the-empty-target.md)
2. [rmdir-succeeds-for-a-folder-that-was-renamed](bugs/rmdir-succeeds-for-a-folder-that-was-renamed.md)
3. [older-attempt-overwrites-its-repeat](bugs/older-attempt-overwrites-its-repeat.md)
4. [lost-task-destroys-its-retrys-result](bugs/lost-task-destroys-its-retrys-result.md)
5. [restore-deletes-retrys-files](bugs/restore-deletes-retrys-files.md)
6. [two-nodes-write-one-file](bugs/two-nodes-write-one-file.md)
7. [edit-then-rename-drops-commit](bugs/edit-then-rename-drops-commit.md)
8. [wait-passes-symlink](bugs/wait-passes-symlink.md)
9. [wait-passes-folder-being-written](bugs/wait-passes-folder-being-written.md)
10. [rename-refused-beside-silent-holders](bugs/rename-refused-beside-silent-holders.md)
