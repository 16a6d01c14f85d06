# A fresh `open` read the old generation

After `truncate` by path beside an old read-only handle, the file read as empty.

**Cause.** The new generation took over a node id that was still open on the old one.

**Fix.** Such a `truncate` takes a new id, and whatever is open on the id that it does use moves with it.

**Test.** `handles names::a_fresh_open_sees_a_truncation_beside_an_old_handle`.
