# A restore misses a folder that was moved aside

**Found by** independent testing of the fixes of saving.

**How it showed.** A task ran `mv store/arr OLD; mkdir store/arr`, wrote chunks there, and failed. `weir salvage --restore` gave 0, and the store lacked that array's chunks.
So it did after `mv f g; rm g/0; mv g f` and a new `f/0`.

**Cause.** A restore removes the files that the failed task added, and spares one only if that task had [taken another's file from its path](restore-removes-a-chunk-that-was-made-again.md).
A folder's rename recorded that for none of its files, so the new chunks passed for added ones.

**Fix.** A task that moves a folder which it did not make remembers both paths. From level 12, no file that it then makes below either counts as added: the restore leaves it failed, and gives 1.
The same holds below the name of another's file that the task has removed.

**Cost.** Such a file stays even if it really is new, and has to be removed by hand. A folder's rename looks up the folder's maker, and a create takes one hash for each folder on its path.

**Open.** A task that fills a new folder first, and then moves it into the old one's place, still gets 0 for a store that lacks those chunks. Independent testing of the fix got the same for a chunk that was written outside the new folder and then moved in. A file is marked only as it is made, and the catalog has no operation that marks it later.
To take an archived copy as proof of an earlier version would help only saved stores, and would refuse every restore while the archive is away.

**Tests.** `saving proofs::nor_those_of_a_folder_that_was_moved_aside` and `a_restore_removes_the_folders_that_a_failed_task_has_made_and_moved`.
`open saving::a_restore_gives_no_0_without_the_chunks_of_a_folder_that_was_swapped_for_a_new_one` and `a_restore_gives_no_0_without_a_chunk_that_was_moved_into_a_replaced_folder` are marked as known to fail.

**Since then.** A declared store is restored whole, as `saving proofs::a_restore_brings_back_the_chunks_of_a_stores_folder_that_was_replaced` shows. The marked tests now use a folder with no rule.
