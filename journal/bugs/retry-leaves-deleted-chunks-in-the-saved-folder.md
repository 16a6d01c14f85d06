# A store's deleted chunks stayed in its copy, after a retry or a change of target

Also: `apply-back-to-a-target-mixes-two-versions`, `second-change-in-place-keeps-deleted-chunks`.

**How it showed.** `weir wait --saved` gave 0 for a store of two versions, in three ways. A tester of the operator's commands found them.

| When | Cause | Fix |
|---|---|---|
| An attempt deleted chunks or the folder, and failed | Only its memory had the names, and the retry found nothing to delete | Each is logged before it goes, and the retry takes them up |
| The rules named another target while the store was changed, and then the first again | The first had missed the deletions | The log keeps them, and repeats them in a target that is named anew, if the mount still has the store |
| No file of the folder's maker was left | That was the sign of one product | So is that the other files are all one task's |

A folder that several tasks have filled, with no file of its maker, still keeps what is deleted from it. The calls are those of a step that turns each of a night's images into another and deletes the first,
whose copy is to stay.

**Tests.** `saving edits::`.

**Cost.** A task's deletion of another's name in a saved folder takes one more log entry. The first shard remembers the latest 8,192 names of unfinished tasks, and as many of changes in place, in up to 2 MiB. Log format 7.
