# Saving what was committed

[One saver](one-saver.md) has since taken the place of the holders' copies and of the errands that predicted them.

## The problem

`rm -r` just after a task's success left 0 of 3 images in `save_to`, and nothing said so. The archive also kept temporary names, dropped links and
empty folders, and mixed two versions of a zarr store, which then read as wrong numbers with no error.

## A deleted file

| Option | Against it |
|---|---|
| The delete waits for the save | `rm` hangs for as long as the archive is down |
| A table of deleted generations beside the directories | Repair, claims, audits, retirement and snapshots would each need a second path |
| **A directory that no name leads to, with whole paths as its names** | Its changes must be kept from views. The simulator caught that at once |

Rules, repair and the saver work on that directory unchanged. A later commit at the same path drops the deleted file, so it cannot land on top.

## A folder

The same calls, `unlink` and `rmdir`, must remove a stale chunk from the archive and must not remove last night's images. No rule on deletes alone can tell them apart.

| Option | Against it |
|---|---|
| Mirror the deletes of a task that also writes in the folder | An imager that clears the last scan to make room would erase it from the archive |
| One node copies the folder to a draft and swaps it in | A manifest of up to 100,000 names in one log entry, and files in other shards held for it |
| Remove what is older than the folder | It rests on clocks, and `cp -a` keeps old times |
| **Before its files commit, the task logs an errand that sets the old folder aside** | It is a judgement whether what is there is an old version. So nothing is deleted |

Under `out/**` each subfolder is hashed to a shard of its own, so no one shard can hold back a folder's files. All errands therefore go to one shard, and each
saver asks it first: one more query for each saved file.

The first version looked for a shared name only in the archive. With the archive down through three versions, the third's commit dropped the second's unsaved
files at the same paths, which were the evidence, and a chunk of the second stayed. The task now also compares its names with those still unsaved.

A saver that removed its own copy when the catalog no longer knew the file looked like the simple way to clear temporary names. It would have deleted a good
copy whenever two nodes saved one deleted file. The writer's errand does it, and checks the length and time first.

## A folder whose files commit early

The errand at a task's end is too late under `"close"`, outside `weir run` and for another task's rename: new files were already saved among the old.

| Option | Against it |
|---|---|
| Hold the folder's saves until its task ends | A task that runs all night would save nothing until morning |
| Set the old folder aside at `mkdir` | A nightly `mkdir images` would move every earlier night away |
| The saver notices that it overwrites a file | It cannot know that one task made the folder, and savers on several nodes would race to move it |
| **Each of the first 64 files logs an errand before it commits, with the names that are the new version's so far** | Two more log entries for each of those files |

The first file cannot say whether a second will come, and its copy would destroy the evidence. So its namesake alone is moved, to `TIME.part`, and the second file's errand finds that.

## What was cut short

`weir accept` marks a file in the catalog, and its saved copy looked whole. An extended attribute is lost by NFS 3, and by `cp` and `tar` as they are usually run. Another name would make a zarr store
read the chunk as zeros. So the copy keeps its name, and a note is put beside it first.
