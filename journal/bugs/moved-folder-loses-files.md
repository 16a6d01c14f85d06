# Renaming the project's folder lost every file

**How it showed.** After the rename, `weir up` made every server take its mount for removed. Each stopped, could not save under the old path, and exited.

**Cause.** Servers knew their mount and `data_dir` by path alone.

**Fix.** The catalog and spill are reached through the `data_dir`'s descriptor. A mount whose path is gone is looked for by its device, and the server goes on if it is still mounted.

**Test.** `commands`: `a_cluster_whose_folder_is_renamed_keeps_its_files`.
