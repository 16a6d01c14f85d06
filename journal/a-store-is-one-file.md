# A store is one file

weir used to infer from a program's calls which folders were stores, and when they were whole. Two programs can make the same calls and need opposite answers, so each fix made a new bug. `store = true` declares it instead.

## Decisions

- **The whole tree lives in its parent's shard.** One log entry can then commit, fail, restore or free all of it, and its directory counts it in the same entry. The cost is that a directory's stores do not spread over shards, and that a rename across a store's border gives `EXDEV`. Spreading them would need a commit protocol between shards for every one of those changes.
- **Its entry carries a stand-in generation.** Counts, matches, parts, marks and `keep` already work on generations, so they take `Entry::member()` and need not know of stores.
- **Its files keep their own commits.** The store commits with the last of them, once its task has sealed it. So copies, repair and the all-or-none commit of an attempt are unchanged.
- **Every folder is stamped with the version.** A task is bound to the first version that it looks into. A view with that stamp cannot be too old, so names, opens and read locks need no request, and any other stamp gives `ESTALE`. We rejected leases that a writer recalls: a paused reader would hold up the night.
- **The last version is the old names,** whose files are held among the nameless. Nothing is copied when a version begins.
- **A version is saved whole** into a draft, which is renamed. A copy that changed file by file would be a mixture after any crash.

## Where the contract was changed

- A version needs a task whose success can commit it. So outside `weir run` additions are refused. Removals must work for `rm -r`, so they fail the store, which can be restored.
- A store that another step or a person made is unclaimed. It commits when a task of its `writer` has written in it and succeeded, or by `weir accept`.
- A failed store is mended only by its task's repeat, by a restore, or after it has been emptied. Any other task's success would commit the half that the first left.
- `weir accept` refuses a failed version that has a last one, which it would destroy.
- An attempt that only removed names, and loses its node just after its logged success, leaves the store failed. That is the safe answer: no file carries its success to the shard.

## Folders that are not declared

They are [refused](declaring-folders.md).
