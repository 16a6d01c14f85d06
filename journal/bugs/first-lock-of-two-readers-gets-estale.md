# Two tasks that opened a file before its first lock got `ESTALE`

Two tasks on a node opened a committed file to read, before that node had seen a lock on it. After another's update, a lock on either handle got `ESTALE`, where a disk would show the new bytes.

**Cause.** They shared a node id, and so pages and a size. One may have no lock, and must stay on its generation.

**Fix.** While one task has a committed generation's id, another gets its own, which [its lock can take along](old-pages-read-under-lock.md). The readers that its rule lists share one among themselves, since no lock moves them.

**Test.** `handles locks::a_files_first_lock_moves_the_handles_of_two_readers`, and `a_first_lock_gives_two_readers_that_share_pages…`.

**By design.** The readers of a file of more than 64 MiB share an id and get the error, as [the rule for older handles](../older-handles.md) allows. An id for each would give every task its own copy in the page cache, and tasks that map one large table would no longer fit.
Open the file after taking the lock.

**Cost.** Tasks that have such a small file open at once each cache it.
