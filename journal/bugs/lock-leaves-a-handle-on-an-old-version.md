# After a lock, a handle gave a removed file's old bytes, or an old size

**How it showed.** A lock's holder marked a job as done and removed it. The next holder still read "todo", and ran it again. A follower that went by `fstat` missed another node's appends. Found by independent testing of the clients.

**Cause.** A file with no name was taken for one that had not changed. And a handle that a lock had left behind refused reads, but not `fstat`.

**Fix.** A lock leaves a removed file's handles behind if the file had a later generation. If another node removed the locked file, that is assumed once the file has had another lock. A first fix always assumed it, and independent testing showed that this spoilt a plain reader whose file had been replaced. Reads then get `ESTALE`, but the lock is granted and `fstat` shows no links, as lock files need. While the file has a name, `fstat` gets `ESTALE` too.

**Tests.** `calls locks::a_lock_leaves_no_handle_on_the_old_bytes_of_a_removed_file` and `after_a_lock_fstat_does_not_give_an_old_size`.

**Cost.** A file that another node has removed or replaced cannot be read under a lock that is not its first, even if it was never changed.

**A lock on another file.** A handle still gave the old bytes of a file that another node had changed and then removed. Assuming a change would spoil every reader of a removed file whose task uses locks.
So each shard remembers, in memory, the last 1,024 generations that were written over, and a lock asks it about each removed file that is open. If the shard may have forgotten, and the lock has had another holder, a change is assumed.
It costs a query for each such handle at each lock, and works from level 12. The test is `calls older::a_lock_on_another_file_shows_no_old_bytes_of_one_that_was_changed_and_removed`.

**Reproducers.** `lock-shows-old-bytes-of-a-removed-file.sh` and `old-handle-keeps-its-size-after-a-lock.sh`, with `fstat-under-a-lock-gives-an-old-size.sh`.

**Later finds, now fixed.** `lock-spoils-a-handle-on-a-replaced-file` came of the first fix.
