# A close in an exit handler keeps its lock

**Found by** independent testing of the library and the mount: `close-in-an-exit-handler-keeps-its-lock`.

**How it shows.** After `exit(1)` the library keeps closed descriptors open, so an exit handler that takes the same `flock` twice waits for ever.

**Cause**, from reading the code. `keep_open` holds a copy of each descriptor so that its file fails with the process, and the copy holds the lock. The library should tell the server that the process is failing, and let the `close` happen.

**Open.** No fix has been tried.

**Test.** `open locks::a_close_in_an_exit_handler_frees_its_lock`, which is marked as known to fail.
