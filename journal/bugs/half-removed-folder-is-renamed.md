# A folder that had been removed could still be renamed

**How it showed.** The simulator's reference model found it at seed 165, once other fixes had shifted the seeds. A node died in `rmdir`. Another's rename of that folder then gave 0, though nothing could be made in it.
A rename over an empty folder would have taken that one away too.

**Cause.** `rmdir` drops a folder in its own shard, and then its name in the parent's. A rename looked only at the name.

**Fix.** Once a rename has pinned the folders at its two ends, it finishes any such removal, and starts again. `rmdir` of the parent uses the same code.

**Test.** `weir-sim model::a_folder_whose_remover_died_halfway_cannot_be_renamed`.

**Cost.** A folder's rename takes one more round trip to the catalog, or two if it replaces a folder.
