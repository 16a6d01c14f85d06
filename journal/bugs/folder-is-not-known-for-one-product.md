# A folder that is one product is taken for a night's separate results

Found while fixing [what a retry deletes](retry-leaves-deleted-chunks-in-the-saved-folder.md) and [a rule for each store's tree](saved-store-mixes-two-versions-under-a-tree-rule.md).

**How it showed.** In these cases a store's copy kept deleted chunks beside the new ones, and `weir wait --saved` gave 0. Each has a twin whose copies are to stay, and that weir could not tell from it by what it keeps.

| The store | Its twin | The way round it in 0.8.0 |
|---|---|---|
| Several tasks fill a folder that has no file of its maker. Another deletes a chunk and writes one | Each task writes an image there. Another turns one into a mosaic and deletes it | Have the task that makes the folder write a file in it, and keep that |
| Under `out/z/**`, a task removes `out/z` and makes it again | Under `images/**`, a task clears `images` for the next night | Write the rule as `out/z` |
| Outside `weir run`, a chunk or the store is deleted, and another is written | A script that drives the night writes its settings in the night's folder, and clears the images once they are saved | Change it under `weir run` |
| A task deletes a chunk and fails. Another command, which is no retry, goes on with the store | A task fails, another writes that name again, and a third ships and deletes it | Give both one `--task` |
| A task deletes a subfolder that another has added, and rewrites the metadata above it | Each task makes a subfolder of a night's folder. Another writes a mosaic or the log, and deletes them | Write a new store |

**Tried.** A process outside `weir run` was judged like a task, as soon as it had both deleted and written in one folder. That mended the store, and moved the driving script's whole night to `.weir-replaced`, so it was taken out.
So was having `weir wait --saved` act on failed tasks' deletions, which set aside later results of the same names, and taking any folder with a file of its maker for a store, which set aside a night's images.

**Fix.** weir no longer guesses: [the rule says which folders are stores](../stores.md).

**Tests.** `saving edits::a_store_that_several_tasks_have_filled_loses_what_is_deleted_from_it` and the four after it.
