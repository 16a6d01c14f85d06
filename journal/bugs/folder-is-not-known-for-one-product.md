# A folder that is one product is taken for a night's separate results

Found while fixing [what a retry deletes](retry-leaves-deleted-chunks-in-the-saved-folder.md) and [a rule for each store's tree](saved-store-mixes-two-versions-under-a-tree-rule.md).

**Open.** In two cases a store's copy keeps deleted chunks beside the new ones, and `weir wait --saved` gives 0. No fix is possible from the calls and rules alone, since each has a twin whose copies are to stay.

| The store | Its twin | To avoid it |
|---|---|---|
| Several tasks fill a folder that has no file of its maker. Another deletes a chunk and writes one | Each task writes an image there. Another turns one into a mosaic and deletes it | Have the task that makes the folder write a file in it, and keep that |
| Under `out/z/**`, a task removes `out/z` and makes it again | Under `images/**`, a task clears `images` for the next night | Write the rule as `out/z` |

**Tests.** `saving edits::a_store_that_several_tasks_have_filled_loses_what_is_deleted_from_it` and the one after it, which are expected to fail.
