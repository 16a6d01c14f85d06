# `weir down` waits for a task that it holds up

**Found by** independent testing of the operator's tools, under load.

**How it shows.** `out/*.zarr` is saved. Four tasks each run `while :; do mkdir -p t/s; rm -rf out/N.zarr/d; mv t out/N.zarr/d; done`. Within two tries, `weir down` prints nothing for 120 s, while no file in the cluster can commit and status is healthy.
It then says "the copies could not be looked at in time, so save_to may lack some files", and gives 0. No loss was seen. With the same changes outside any store, 15 stops were all quick.

**Cause**, from reading the code. `hold_changes` (fs `errands.rs`) ends the open removals, and only then shuts the gate. A removal that begins in between stays open until its task ends, and that task waits at the gate.
The last check waits for every open remover, until its `CHECK_LIMIT`.

**Open.** No fix has been tried.

**Test.** There is none. A test would have to begin a removal between two steps inside a server, and then wait for two minutes.

**Ended** since [such folders must be declared](../declaring-folders.md). No remover is waited for any longer, and that code has gone.
