# A removed store leaves a mixed copy

**Found by** independent testing of the guards and the admitted limits: `removed-store-leaves-a-mixed-copy`.

**How it shows.** If a task's node is lost after it has removed a chunk, and the store is removed before it is saved, the copy keeps that chunk beside the new files.

**Cause**, from reading the code. A lost remover's removals are made up for by comparing the copy with the store, which has gone by then.

**Fix.** From level 12, whoever takes a store away first asks whether it has another open remover, or is owed such a comparison. If so it logs a digest of each name that the store has, or that it has itself removed, as `rm -r` does. The copy is then compared with those. These ways were rejected:

| Way | Why not |
|---|---|
| Set the whole copy aside | It would also take that of a store whose `rm -r` had finished before its node was lost |
| Log each name before it goes | Each removal in any store would wait for one shard |
| Have the removal wait for the comparison | `rm -r` would hang while the archive is away |

**Cost.** One more query for each `rmdir`, rename or `weir rm` of a folder that is or holds a store. If another remover is open there, also a walk of the store, and 24 bytes for each name until that one ends. A remover keeps a digest of each name past its first 65,536.

**Test.** `saving edits::so_does_that_of_a_lost_task_though_the_store_goes_before_its_loss_is_made_up_for`.

**Still open.** Independent testing of the fix found `store-removed-beside-a-live-remover-keeps-its-chunk`. If the chunk's remover outlives the store and ends well, it takes its removal for a part of the store's, and the copy keeps the chunk.
It could be compared with the last names too. But a store that several tasks or processes remove together would then lose from its copy whatever all but the last had removed, so that was left. `so_does_that_of_a_task_that_outlives_the_store` is marked as known to fail.

**Ended** since [such folders must be declared](../declaring-folders.md). A version that did not commit reaches no copy. The test is `saving edits::nor_do_those_of_a_task_that_outlives_the_store`.
