# Writers went ahead of the log

Reproducers: `two-nodes-write-one-file`, `late-create-replaces-a-protected-file`, `writer-follows-stale-folder`, `mkdir-claim-is-won-twice`, `listing-misses-own-files`.

**How it showed.** Two nodes wrote one name and both exited 0. Two tasks won one `mkdir`. A create replaced a read-only file, or landed in a folder that had been moved aside. A listing lacked the task's own newest files.

**Cause.** When the catalog took over 10 ms, or in a series of small files, the mount answered from its own view and logged the change afterwards.

**Fix.** That code is deleted. So is the checker's excuse for a writer that failed late beside a rival.

**Test.** `names creates`.

**Cost.** Writers wait out an election: see [the log's answer](../the-logs-answer.md).
