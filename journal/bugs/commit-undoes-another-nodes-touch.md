# A commit undid the time that another node had set

**How it showed.** `utime` on a closed file that grew on another node gave 0, and the commit then put the time of the last write back. Found by independent testing of the clients, and of the core.

**Cause.** Only the file's home could tell its growing file of the new time.

**Fix.** Setting the time waits for the commit as a write from another node does, and otherwise gets `EBUSY`.

**Tests.** `calls writes::a_commit_does_not_undo_the_time_that_another_node_has_set`.

**Reproducers.** `commit-undoes-another-nodes-touch.sh`.
