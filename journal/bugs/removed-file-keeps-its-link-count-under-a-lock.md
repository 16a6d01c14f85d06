# A removed file kept its count of links under a lock

**How it showed.** A tester with the promise check ran the usual safe update: open, `flock`, start again if `st_nlink` is 0, and rename a new file over it. The count stayed 1, so an update was lost with status 0.

**Cause.** The kernel keeps a committed generation's attributes for half a second, and a lock did not drop them. And only a removal through the same node lowered the count.

**Fix.** A lock drops them. If a file has left its name, `stat` finds out whether it has another.

**Test.** `handles locks::a_lock_shows_that_its_file_has_been_removed_or_replaced`.

**Cost.** `fstat` of a file that another node has moved or removed [looks for it](moved-and-changed-file-counts-no-links.md).
