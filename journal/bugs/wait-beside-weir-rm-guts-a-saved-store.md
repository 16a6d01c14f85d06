# A wait beside `weir rm -r` guts a saved store

**Found by** independent testing of the operator's tools.

**How it shows.** `*/*.ms` has a `save_to`. `monday/a.ms` is saved and confirmed, and `monday/raw` has a thousand folders, so that removing the night takes a moment.

```
weir rm -r monday &
weir wait --saved        # in another script
```

Both give 0. The copy of `a.ms` then lacks `table.dat` and `table.f0` for good. They are in `.weir-replaced`, and nothing says so. With a plain `rm -r`, or with no wait beside it, the copy stays whole.
A store of 3,000 subfolders lost up to 2,176 of them in the same way, in three runs of eight.

**Cause.** `remove_by_command` (fs `removals.rs`) opens a remover only for a path inside a store. For a store itself, or a folder above it, `begin_removal` gives none, so nothing holds the wait up.
Both of [its looks](../proving-a-save.md) find the same names missing from the mount, and it has them set aside while the store's folder is still there. By reading, `weir down` makes the same comparison.

**Open.** No fix has been tried. A remover for each store below the path would hold the wait up. But that logs one more operation for each, and after a node's loss has each copy compared with a half-removed store, which needs tests of its own.

**Test.** There is none. No way was found to hold `weir rm` half-way while a wait goes on.

**Ended** since [such folders must be declared](../declaring-folders.md). A wait only compares a copy, and sets nothing aside. The test is `saving proofs::a_wait_beside_the_removal_of_a_store_leaves_its_copy_whole`.
