# A killed program's half store is confirmed

**Found by** independent testing of the operator's tools: `killed-programs-half-store-is-confirmed`.

**How it showed.** `*.zarr` has a `save_to`. A Python program outside `weir run` makes `a.zarr`, writes and closes its first chunk, and computes the next.
`weir wait --saved a.zarr` rightly waits for it. `kill -9` the program: the wait gives 0 at once, for one chunk of two. A plain `weir wait` gives 0 too. Under `weir run` it gives 1.

**Promise.** M7: "gives 0 only when its maker ended well". A3. By the contract, without `weir run` the task is the one process.

**Cause.** `wait_filled` (`crates/weirfs/src/server/filling.rs`) asks only whether the maker still runs (`is_filling`), and not how it ended, which the mount knows for its open files. By reading it also gives 0 when the maker's node is lost (`is_retired(dir.maker)` ends the loop). A fix: log the folder as failed when its maker is killed or exits non-zero while it is filling it, and give 1 to a wait that sees the node go.

**Open.** No fix has been tried.

**Test.** `open firing::a_wait_for_a_folder_fails_if_its_maker_is_killed`, which is marked as known to fail.
