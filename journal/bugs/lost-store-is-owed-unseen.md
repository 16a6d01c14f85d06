# Status does not name a removed store that was lost before it was saved

**Found by** independent testing: the outside check's rules `save` and `live`, with seed 707024 on 252fd58d.

**How it shows.** All nodes crashed a few seconds after a folder with `store = true` and `save_to` had committed, and it lost files, as it may. The load then removed it.
Eight minutes later `weir status` was healthy, with `lost` 0 and no `lost_paths`, and still said "1 file still to be copied to save_to".
`weir wait --saved` rightly gave 1 and named the store, but without its advice to run `weir rm`. For a file, status is unhealthy and names it as deleted.

**Cause,** by reading. `Shard::stats` counts every store that is owed among `unsaved`, but takes `lost` and `lost_paths` from the index of files alone. A nameless store that lacks a file is in neither.

**Open.** `weir rm` of the path that `weir wait --saved` names is meant to give it up (`give_up_stores`). That was not tried here. There is no test but the outside check, in which it needs a crash of all nodes at the right moment.
