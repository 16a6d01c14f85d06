# One saver

## The problem

In [the first design](saving.md) holders copied, one leader ran errands, and the writer's mount predicted what both would find. The three raced. Thirty-six
reproducers lost results, mixed versions or hung, most of them with no fault and with every status 0.

## The design

| Part | How |
|---|---|
| Debts | A shard owes a file if a rule saves it, with or without holders. One that leaves its path unsaved remembers the path. Renames and new rules add their own errands, in the same log entry |
| Order | A directory that comes to a saved path takes a number from the first shard. A path's debts go by that number, whatever shards they are in. One that leaves [raises its parent's floor](bugs/deleted-folder-lands-on-deleted-file.md) |
| The saver | The first shard's leader. In a round it asks every shard twice, and acts only on what both answers have, so all that came before is in the second. It takes one step at each path, and logs that before the next |
| The fence | It makes a work folder, removes the cluster's others, and only then asks again. Every change is a rename into or out of that folder |
| Versions | `mkdir` and a folder's rename log an errand. The saver lists what is saved there before the first copy, keeps the names' digests in the shard, and sets aside only those |

The fence needs no proof of leadership. Of two savers that each make a folder and then remove the others', at most one keeps its own.

## What was turned down

| Option | Against it |
|---|---|
| A marker file in the target, left by `weir up` | `weir up` must work while the target is read-only, and the archive would never be only the user's files |
| The listing of an earlier version, kept in the target | It would stay there for as long as a folder is undecided, which may be for good |
| Numbers from the parent directory's clock | A directory is made before it is linked, so its shard cannot know that version |
| `EBUSY` at once for a rename to an unsaved name | It would fail ordinary pipelines for being quick |
| The errand of a `mkdir` before its link | The loser of two `mkdir -p` would list the winner's files as an earlier version |

## What it cost

- All copies went through one node, until [holders made the drafts](saving-in-parallel.md). A round waits for its largest file.
- A target must be one file system, with a top that can be written and no links on the way down.
- `mkdir` of a saved folder takes two more log entries. A change of mode or time copies the file again.
- Programs outside `weir run` count as one writer, since the catalog cannot tell them apart.
- Edition 2 of the shards' logs. The saver keeps code for the withdrawals and replacements of edition 1.

`tests/saving/model.rs` runs random nights under every commit rule, with outages, kills and pauses, and compares the archive with a model.
