# `weir wait --saved` confirms a half store once that is removed

**Found by** independent testing of the operator's tools.

**How it shows.** `out/*.zarr` is saved, and its chunks commit on close. Its task fails after two chunks of four.

```
weir wait --saved out/a.zarr     # 1
weir rm -r out/a.zarr
weir wait --saved out/a.zarr     # 0
```

The copy has two chunks and no note, and an earlier whole copy is in `.weir-replaced`. If the rules name a `writer`, the 0 comes after `weir finish`.

**Cause.** For a name that has gone, the wait asks only whether the copy is tonight's and whether a writer may bring another (`server/saved/deleted.rs`). The maker's failure went with the folder, and nothing in the copy records it.

**Open.** No fix has been tried.

**Test.** `open saving::half_a_store_is_not_confirmed_once_it_has_been_removed` is marked as known to fail.

**Ended** since [such folders must be declared](../declaring-folders.md). Half a store has no copy. The test is `stores saving::half_a_store_is_never_saved_or_confirmed`.
