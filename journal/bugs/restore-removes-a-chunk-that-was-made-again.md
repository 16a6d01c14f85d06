# A restore removed a chunk that a failed task had removed and made again

**Found by** independent testing of the operator's tools, as a lead.

**How it showed.** A task replaced a store's chunk with `install`, which removes the old file first, and then failed. `weir salvage --restore` removed the new one as a file that the task had added, and gave 0. Readers then found no chunk, where they had got `EIO`.
So it did if the task had rewritten a freed chunk, moved it aside and moved it back.

**Cause.** Nothing recorded that the name had held a file. A rename kept [the trace of a freed version](restore-drops-an-unsaved-stores-freed-chunks.md) only from its target.

**Fix.** From level 12, a file knows if its task had taken another's file away from its path. A rename keeps both traces from either end. The restore leaves such a file failed, and gives 1.
A task's own files do not count, so a journal that it makes and removes many times still goes.

**What failed.** The first version went by the directory and the name, and so missed a folder that was removed and made again (`restore-removes-a-folder-that-was-made-again`). `a_restore_does_not_take_the_chunks_of_a_folder_that_was_made_again_for_new_files` covers that.

**Cost.** One stored field, and 8 bytes or so in the task's node for each file of another's that it removes. After 65,536 of those, none of its new files is taken back.

**Limit.** As the manual says, a restore cannot bring back what a task deleted. It does not know of a name that the task left empty, or to which it then renamed a new file, nor of [a folder that it swapped for one that it had filled](restore-misses-a-folder-that-was-moved-aside.md), which is an open bug.

**Tests.** `saving proofs::a_restore_does_not_take_a_chunk_that_was_removed_and_made_again_for_a_new_file` and `nor_does_it_if_the_rewrite_has_been_moved_aside_and_back`.
