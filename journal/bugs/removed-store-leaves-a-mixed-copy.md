# A removed store leaves a mixed copy

**Found by** independent testing of the guards and the admitted limits: `removed-store-leaves-a-mixed-copy`.

**How it shows.** If a task's node is lost after it has removed a chunk, and the store is removed before it is saved, the copy keeps that chunk beside the new files.

**Cause**, from reading the code. A lost remover's removals are made up for by comparing the copy with the store, which has gone by then.

**Open.** No fix has been tried. To set the whole copy aside would also take that of a store whose `rm -r` had merely lost its node. An exact fix must log each name before it goes, or the store's names before it is removed.

**Test.** `open saving::the_copy_of_a_removed_store_is_of_one_version`, which is marked as known to fail.
