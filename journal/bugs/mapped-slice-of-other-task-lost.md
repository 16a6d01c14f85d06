# A mapping's writer was not counted

One task's slice was written back through another's handle, and that one's retry started clean without it.

**Cause.** The kernel writes pages back through any mapped handle of the node id.

**Fix.** A write-back makes a writer of every read-write handle on that id. Looking in `/proc` for who has it mapped cannot narrow that, since `munmap` writes back after the mapping is gone.

**Test.** `handles mappings::a_retry_does_not_drop…`.

**Cost.** An idle read-write handle of the same step delays such a file's commit, and its task's failure fails it.
