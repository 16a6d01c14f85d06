# A folder that is one product is taken for a night's separate results

Found while fixing [what a retry deletes](retry-leaves-deleted-chunks-in-the-saved-folder.md) and [a rule for each store's tree](saved-store-mixes-two-versions-under-a-tree-rule.md).

**Open.** In these cases a store's copy keeps deleted chunks beside the new ones, and `weir wait --saved` gives 0. No fix is possible from the calls and rules alone, since each has a twin whose copies are to stay.

| The store | Its twin | To avoid it |
|---|---|---|
| Several tasks fill a folder that has no file of its maker. Another deletes a chunk and writes one | Each task writes an image there. Another turns one into a mosaic and deletes it | Have the task that makes the folder write a file in it, and keep that |
| Under `out/z/**`, a task removes `out/z` and makes it again | Under `images/**`, a task clears `images` for the next night | Write the rule as `out/z` |
| Outside `weir run`, a chunk or the store is deleted, and another is written | A script that drives the night writes its settings in the night's folder, and clears the images once they are saved | Change it under `weir run` |
| A task deletes a chunk and fails before it has closed a file there. Another command goes on with the store | A clearing fails half way, and the next image comes | Give both one `--task` |
| A task deletes a subfolder that another has added, and no file of the store's maker is left directly in its top | Each task makes a subfolder of a night's folder. Another makes a mosaic, and deletes them | Keep such a file |

**Tried.** A process outside `weir run` was judged like a task, as soon as it had both deleted and written in one folder. That mended the store, and moved the driving script's whole night to `.weir-replaced`, so it was taken out.

**Tests.** `saving edits::a_store_that_several_tasks_have_filled_loses_what_is_deleted_from_it` and the two after it, which are expected to fail.
