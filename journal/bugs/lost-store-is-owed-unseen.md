# Status does not name a removed store that was lost before it was saved

**Found by** independent testing: the outside check's rules `save` and `live`, with seed 707024 on 252fd58d.

**How it shows.** All nodes crashed a few seconds after a folder with `store = true` and `save_to` had committed, and it lost files, as it may. The load then removed it.
Eight minutes later `weir status` was healthy, with `lost` 0 and no `lost_paths`, and still said "1 file still to be copied to save_to".
`weir wait --saved` rightly gave 1 and named the store, but without its advice to run `weir rm`. For a file, status is unhealthy and names it as deleted.

**Cause,** by reading. `Shard::stats` counts every store that is owed among `unsaved`, but takes `lost` and `lost_paths` from the index of files alone. A nameless store that lacks a file is in neither.

**Fix.** An owed version that has lost a file with no name counts as one lost file, and status names it as it names a deleted file. `weir wait --saved` advises `weir rm`.

Two more of its kind were found by reading. A lost store stayed owed for ever once a later one at its path had been saved, and `weir rm` could not give it up while that one was there. Now the later one's copy strikes it off, if both are in one shard, and `weir rm` without `-r` gives it up and leaves the later one.

**Test.** `stores saving::status_names_one_that_was_lost_unsaved_until_it_is_given_up_or_overtaken`.
