# A subfolder that `weir rm -r` removes is still saved in its store's copy

**Found by** independent testing of saving, with random changes against a plain disk.

**How it shows.** `out/*.zarr` is saved, and `save_to` is read-only for a moment. A task makes `out/a.zarr/good/0` and `out/a.zarr/bad/0`.

```
weir rm -r out/a.zarr/bad
weir rm -r out/a.zarr            # to free its room
weir wait --saved out/a.zarr     # 0, once save_to is writable
```

The copy has `bad/0`. So it has if the store stays, and has no file left. After a plain `rm -r` of the subfolder, it has not.
Random changes also gave a 0 for a store with no file left, whose copy had an earlier store's file or a link that had been moved away.

**Cause**, from reading the code. `remove_by_command` (fs `removals.rs`) calls `took` once the folders have gone, so their numbers are not known, and the copies are probably set aside before they are made.
[The earlier fix](stores-copy-is-confirmed-with-other-names.md) left that to the wait's comparison. That is not made for a store that has gone, or that has no saved file (node `save/proof.rs`).

**Open.** No fix has been tried.

**Test.** `open saving::a_subfolder_that_weir_rm_has_taken_from_a_store_is_not_saved` is marked as known to fail.

**Ended** since [such folders must be declared](../declaring-folders.md). Such a removal fails the store, and no wait confirms it. The test is `saving edits::no_copy_is_confirmed_or_thinned_after_a_removal_that_makes_no_version`.
