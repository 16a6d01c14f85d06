# A test could walk into a mount that had just been made, and hang

**Fixed.** It was in the test kit, and not in weir.

**Found by** a run of all tests on a busy machine. `commands members::a_forced_drain_does_not_take_a_stored_cluster…` hung until its sandbox was ended after 400 s.

**Cause.** To look for panics, a wait reads every log below the sandbox. That walk read the table of mounts once, and then skipped those. The test starts servers meanwhile, whose mounts answer nothing until the catalog has a majority. One that was made after the table had been read was entered.
This is from reading the code: it is the only call in that wait with no time limit. The hang was seen once, and was not forced.

**Fix.** The walk opens each folder with `RESOLVE_NO_XDEV`, so the kernel refuses a mount whenever it was made. No test changed.
