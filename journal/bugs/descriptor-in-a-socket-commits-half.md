# A descriptor that dies in a socket commits half a file

**Found by** independent testing of the library and the mount: `descriptor-in-a-socket-commits-half`.

**How it shows.** Under `"close"`, half a file commits if its writers are killed while its last descriptor waits in a Unix socket.
The writer sent the descriptor to its child and closed its own. Both were killed 0.3 s later.

**Cause**, from reading the code. Such a descriptor sends a RELEASE and no FLUSH. `judge_release` goes by the sender's healthy `close`, and looks at the opener only if a second has passed.

**Open.** No fix has been tried. To judge the opener at every RELEASE would fail, by a race, the whole file of a writer that is killed just after its `close`. It would still miss a receiver that dies alone.

**No test.** It shows only if the kill comes within a second of the close, which a busy machine does not ensure.
