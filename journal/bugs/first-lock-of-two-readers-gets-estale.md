# Two tasks that opened a file before its first lock get `ESTALE`

**Open.** Two tasks on a node open a committed file to read, before that node has seen a lock on it. After another's update, a lock on either handle gets `ESTALE`, where a disk would show the new bytes.

**Cause.** They share a node id, and so pages and a size. One may have no lock, and must stay on its generation.

**Test.** `handles locks::a_files_first_lock_moves_the_handles_of_two_readers`.

Giving the id to one task [mended the case of one reader](old-pages-read-under-lock.md). Left to try: an id for each task, for files with no rule, at the cost of sharing their page cache.
