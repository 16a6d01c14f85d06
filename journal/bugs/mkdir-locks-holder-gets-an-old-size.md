# The holder of a `mkdir` lock was told an old size

**Found by** independent testing of the clients: `mkdir-locks-holder-gets-an-old-size`.

**How it showed.** Two tasks of one step, on two nodes, appended to a table under a `mkdir` lock, and numbered their records by its size. Two records got one number, and both tasks gave 0.

**Cause.** The size of another node's growing file may trail by 200 ms, unless the caller holds a `flock` or `fcntl` lock. A name that serves as a lock left no trace.

**Fix.** A task that has made such a name, in a folder that has lost one, asks the file's home for its size from then on.
Outside `weir run`, so does all that is below the maker's parent, since `mkdir` leaves the lock to its shell, but only for 3 s. By then the view has caught up. For a second after an exact size, none is given that is smaller.

**What failed.** At first a shell was marked for life, so after one `sed -i` its `ls -l` waited for any paused writer. Independent testing of the fix showed that, as `sed-i-makes-a-shells-ls-hang-on-a-paused-node`.
To end the mark with its name would not do, since most folders that a shell makes stay.

**A hard link** to the task's own growing file was not taken for a lock at all, so its maker's views stayed old too. Independent testing showed that, as `link-locks-holder-gets-an-old-size`. It now is, for one more round trip.
The test is `calls locks::the_maker_of_a_link_to_its_own_growing_file_is_told_the_true_size`.

**Cost.** A round trip for each such `stat`. A task's waits while that home is paused or cut off, and a shell's for up to 3 s.

**Open.** Outside `weir run` the size still trails if the last holder's node stalls within 200 ms of its append. Use `flock` there. No test can be sure to pause a node in that time.

Only the stalled node knows the size, so the holder would have to wait for it or get an error. But `mkdir lock; stat table` sends the same requests as an operator's `mkdir notes; ls -l`, which must not hang, and did under the first fix.
The other way is to publish sizes before a name's removal is logged. Reports of progress are not acknowledged, so that needs a new message, and each `rm` on a writing node would wait for the leaders of all its growing files. It was not built.

**Tests.** `calls locks::the_maker_of_a_lock_directory_is_told_the_true_size` and `a_shell_that_has_made_a_name_does_not_wait_for_a_paused_writer`.
