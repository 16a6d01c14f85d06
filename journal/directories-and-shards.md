# How the catalog names directories

Reasoned, not measured: the options differ in what they can do, not in speed.

## The problem

Rules match paths, and the catalog is sharded by directory. Something has to give when a directory is renamed.

| Option | Lookup | Renaming a directory |
|---|---|---|
| Key by path, shard = hash(path) | One hop, with no walk | Moves a whole subtree between shards. In practice `EXDEV`, which `mv` survives and `os.rename` does not |
| Key by id, and the shard knows no paths | A walk, which the kernel does anyway | One entry. But the shard cannot fire a directory or free a file by itself, so each needs another round trip and a node that is responsible |
| Key by id, and each directory remembers its path (chosen) | A walk | One entry, then a `SetPath` for each directory below |

Writing into a temporary directory and renaming it is how careful programs publish results, so the first was out. With the
third, firing happens inside the same log entry as the last commit.

The price is that `mkdir` and `rmdir` touch two shards. They are ordered so that a crash between the halves leaves nothing
wrong: an empty directory that no name leads to, or a name that another `rmdir` removes.

## A rename whose node dies

At first, whoever next used the directory finished its rename. But a job's last act is often to rename its results into place, and
then nobody does. Its files were never saved, `weir down --discard` did not count them, and the old path's `keep` could free them.

| Option | Against it |
|---|---|
| Check a directory's path before freeing its files | It does nothing for files that only the new path saves |
| Walk the whole tree after each retirement | Its cost grows with the catalog, at the worst moment |
| The rename's entry leaves a mark, and the leader finishes it (chosen) | A third log entry for each rename |

The renamer and the leader may walk at once, and a later rename may overtake both. So each path carries the version of the parent in which it
was read. A directory never changes its parent's shard, so those versions are in one order. Until the walk arrives, `keep` still goes by the old
path. The rename has not returned by then, so that is an order in which the two could have happened anyway.

Two nodes could also move two directories below each other, if the way between them left the shard. A move to another parent now takes a
[lock](locks.md) that the whole cluster shares, and checks the way from the top. Such moves are therefore made one at a time.

## Which shard

Hashing every directory spreads load best, but makes almost every rename between directories `EXDEV`, also inside one
MeasurementSet or one scratch folder. Load comes from the directories that rules write into. So those, and the ones at the
top, are hashed, and any other stays in its parent's shard.

## A generation never leaves its shard

Its id carries the shard. A node that finds copies on its disk after a restart therefore knows whom to ask about each, with
no names stored beside the bytes, and a reader can follow a growing file through any rename with one query.

## Holders claim their own copies

The obvious repair is for the leader to tell a holder to copy, and then log the new holder. That races with garbage
collection: the target asks "is this wanted?", hears no, drops it, and is then listed. So only a node itself claims a copy,
after an audit, one at a time in each shard. Repair, return from a restart and return from a partition are then the same
three steps.

One trap showed while writing it. After a whole-cluster restart the catalog still lists the two old holders until they are
retired, so a node with the only good copy could be told that its copy is surplus. Surplus copies are therefore kept for two
timeouts, and audited again whenever anyone is retired.
