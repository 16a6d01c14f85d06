# A second night dropped the first's unsaved files

**How it showed.** With the target out, `.weir-replaced` got a third of the first night's folder.

**Cause.** A commit dropped the deleted file that waited at its path.

**Fix.** Deleted files are kept by generation, and all are saved in order.

**Cost.** Every deleted version takes room until it is saved.

**Tests.** `saving folders::a_version_that_is_replaced_before_it_is_saved_is_set_aside_whole`.

**It came back for declared stores,** in no release. Independent testing found that by this bug's reproducer, with `store = true`. Of the stores that had had one path, the saver copied the last and marked the others as saved.
It now copies each in its turn, and puts that copy on disk and in the log before the next takes its place. The test above had lost its last demand, which is restored, as is that of `saving contents::a_folder_is_not_mixed_with_its_last_version_however_early_its_files_commit`.

**Open.** A task that changes a store, or removes and makes it again, begins its next version. If that commits before the last has been saved, the last is dropped, like a rewritten file's.
0.11.0 set such a folder aside. A shard keeps one earlier version of a store, and only until the next commits, so the fix needs a stored list of them. No test is marked for it.
