# What `save_to` matches is saved as one thing

## The problem

The copy of a zarr store or a MeasurementSet is wrong if it keeps a deleted chunk. The copy of a night's images is wrong if it loses one that was cleared from the mount. Up to 0.8.0, weir
guessed which a folder was, from who had made it, who had written its files, and whether the deleter also wrote there. [Five stores](bugs/folder-is-not-known-for-one-product.md) each had a twin that made the same calls and wanted
the opposite, so no better guess exists. `weir wait --saved` gave 0 for all five.

## The choice

The rule says it. A folder that a saving rule matches is a store, unless the rule is `separate`. `**` matches at every depth, so it is refused without that key.

That alone left no way to save a store whose files have a rule of their own, such as `commit = "close"` or `readers` on `cal/*.ms/**`: a file's own rule decides whether it is saved. So such a rule is allowed
beside a plain rule for `cal/*.ms` with the same `save_to`. Having a store's rule override the rules inside it was rejected, since it would save what a user had left out on purpose, and older logs would replay differently.

A stored rule with `**` is taken as it reads: each folder that it matches is a store. That can only move copies to `.weir-replaced`. Taking it as `separate` would have mixed versions, with status 0.

## Removals

A removal cannot go to the copy at once, since it may be the start of an `rm -r`, after which the copy must stay. So it takes effect when its task or process ends. These were weighed; none was timed.

| Option | Cost | Why not |
|---|---|---|
| Log each name before it goes, as 0.8.0 did | A round trip for each unlink, and the first shard holds every name | It forgot all but the last 8,192, and `rm -r` could not keep 256 unlinks under way |
| Log each name as an errand that waits | The same | A shard lists 2,048 errands at a time, so one long task would hold up all saving |
| Log only the store, and always compare the copy with the mount | One entry, and a listing of the copy for each edit | If the store is removed while the archive is away, nothing is left to compare with |
| **Log the store; the node keeps the names** | Two entries for each remover and store, and an errand for each name that stays absent | Chosen |

If the names are lost with their node, pass 65,536, or a call was cut off, the comparison stands in. So no removal is forgotten. The same comparison serves a folder that `weir apply` names anew, which ended a second list of 8,192 names.

What is left: if a remover's node is lost and the whole store is removed before the saver has compared it, the copy keeps the removed names. That is the rule for a store that is gone.

A wait for the copy waits for the removers. Its own task or script is among them in `rm z/a; weir wait --saved z`, so those are ended by the wait. `weir down` ends all.

## New stores

The old copy is set aside when the new store has its first name to save, and not at its `mkdir`. A task that fails before it commits anything then leaves the last good copy in place.
