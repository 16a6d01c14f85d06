# A wait above a failed task's folder gives 0

**Found by** independent testing of the operator's tools.

**How it shows.** `out/*.zarr` is saved, and its chunks commit on close. One task has made `out` and `out/a.zarr`. A second writes two of four chunks in `out/b.zarr`, and is then killed.

| Command | While that task runs | After the kill |
|---|---|---|
| `weir wait --saved out/b.zarr` | waits | 1 |
| `weir wait --saved out` | 0 | 0 |
| `weir wait out`, and `weir wait --saved` | not tried | 0 |

The copy has two chunks and no note. `weir wait --saved out/a.zarr` also gives 0 after another task has made the array `out/a.zarr/sky`, and failed half-way through it.

**Cause.** `is_whole` (fs `awaiting/paths/directory.rs`) asks only how the named folder's maker has ended. Below that it looks at files, and these are all committed.
For [programs outside `weir run`](killed-programs-half-store-is-confirmed.md), a wait looks at each folder below, and one with no path at each store. For tasks, neither does.

**Open.** No fix has been tried.

**Test.** `open saving::a_wait_for_the_folder_above_a_failed_tasks_store_fails` is marked as known to fail.

**Ended** since [such folders must be declared](../declaring-folders.md). A wait goes by each store's state, and asks how the maker of any other folder with files has ended, unless a rule says `separate`. The test is `firing subfolders::a_wait_for_the_folder_above_a_tasks_half_folder_lasts_and_fails_with_that_task`.
