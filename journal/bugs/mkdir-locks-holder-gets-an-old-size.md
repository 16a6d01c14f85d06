# The holder of a `mkdir` lock was told an old size

**Found by** independent testing of the clients: `mkdir-locks-holder-gets-an-old-size`.

**How it showed.** Two tasks of one step, on two nodes, appended to a table under a `mkdir` lock, and numbered their records by its size. Two records got one number, and both tasks gave 0.

**Cause.** The size of another node's growing file may trail by 200 ms, unless the caller holds a `flock` or `fcntl` lock. A name that serves as a lock left no trace.

**Fix.** A task that has made such a name, in a folder that has lost one, asks the file's home for its size from then on. Outside `weir run`, so does all that is below the maker's parent, since `mkdir` leaves the lock to its shell.
It does not end with the name's removal, or the size could seem to shrink.

**Cost.** A round trip for each such `stat`, which waits while that home is paused or cut off.

**Test.** `calls locks::the_maker_of_a_lock_directory_is_told_the_true_size`.
