# A paused gateway stops its neighbours' tasks

**Found by** independent testing of the catalog: `paused-gateway-stops-its-neighbours-tasks`.

**How it shows.** Above 64 nodes, if the root group's leader also leads a shard, no task ends on the neighbours of a paused gateway.

**Cause**, from reading the code. `ways_back` is kept by node and not by group, so the root group's answers go by way of that gateway even after its retirement.

**Open.** No fix has been tried.

**No test.** It needs 66 servers, and minutes.
