# A failed repeat's hold barred the next night's readers

**Found by** independent testing of the fixes: `failed-repeats-hold-outlasts-a-reset`.

**How it showed.** A repeat removed a file from a subfolder of a fired `after` directory, and failed. After `weir reset`, a task with another id wrote every file and the flag again, and succeeded.
Listings of the directory and of its subfolder still gave `EIO`. They had worked before [subfolders were held](firing-speaks-for-too-much.md).

**Cause**, from reading the code. `Note::Thinning` records no name that could come back, and `Dir::reopen` keeps the holds of an `after` directory. So the hold goes on waiting for last night's task.

**Fix.** The hold was undone, at the cost of its bug. Only the reproducer shows this.
