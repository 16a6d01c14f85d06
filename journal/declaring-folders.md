# Folders must be declared

`store = true` ended no bug while weir went on guessing about the folders that lacked it. A file rule that matched a folder made it a store by inference: readers waited for names with no rule, early commits were flagged, links were remembered, and each remover was logged so that the copy could mirror it. Each guess had its own wrong answers.

## Decisions

| Question | Choice | Why, and what lost |
|---|---|---|
| When to refuse | At the `mkdir` or rename, with `EPERM`, which fails the task | Only then is it known that `cal/*.ms` matches a folder. A rule that ends in `**` is sure to, so `weir check` refuses it if it saves, and warns if it is only read. To refuse that too would break pipelines of flat files |
| New rules over existing folders | `weir apply` is refused | Otherwise a running writer would meet `EPERM` in the middle of its folder |
| `separate` on a rule that does not cover the inside | The writer cannot make a file with no rule there | The first version allowed it. A user who followed the advice to add `separate` then got half listings with status 0 |
| Folders from before the refusal | They can be read and removed. They take no file that is saved or has no rule, and listed readers get `EIO` for names with no rule | The first version froze them wholly. Three tests of upgrades showed that a night under `raw/**` could then not go on, though nothing is guessed there |
| Links to folders | The reader waits at the link for the writer step | This was once turned down, since a reader whose files are all there waits too. It is the safe answer, and needs no memory of links |
| Converting | `weir accept` makes the tree again in its parent's shard, and renames each file into it | A copy needs the room twice, and a folder cannot change its shard. The draft has a fixed name, so a second try finishes the first |
| Comparing a saved copy | A wait reports a name that is missing or extra, and changes nothing | It used to set extra names aside, which gutted a copy beside `weir rm -r`. Declared stores had no comparison at all, and now have this one |
| CAPIO-CL | A name that is known to be a directory, or ends in `*`, gets `separate` | Its files have rules of their own. Any other name that is read must be a file's |

## What has gone, and what stays

Gone are the removers and their logging, the waits for names with no rule, the withholding and flagging of early commits, the tasks' lists of links, and the mending of copies.

Three things stay, because stored logs need them or no declaration replaces them:

- The shards' and the saver's handling of new folders and of mirrors. A stopped 0.11.0 cluster may owe those, and its copies would mix versions without them.
- The notes on programs outside `weir run` that fill a folder. `weir wait` on a folder with no rule goes by them.
- The knowledge of optional parts, such as `.zattrs`, under a rule with `**`.

## What converting the tests found

The old scenarios, run on declared stores, found three bugs there, all fixed. A listed reader's `ln` of a file in a growing store gave it half of that file with status 0. `weir wait --saved` never ended if its store was removed while it was being saved. And it confirmed a store whose copy lacked a file.

One thing is weaker than before. Of two versions that have had one path while `save_to` was away, only the later is saved, as for a file. The inferred store's earlier version was set aside.

A task's `chmod` or `touch` alone makes no version of a store, so the copy keeps the old mode and time.

Under a rule with `**` that a release before 0.10.0 stored, a copy is not compared, since it may hold several nights. A name that is removed from such a folder now stays in its copy, until the folder is converted.
