# Retrying a file that several tasks wrote

This describes releases up to 0.8.0. Since then [nothing is undone for a retry](undoing-nothing-for-a-retry.md), and no interim version is made.

Two promises meet here. A retry sees its failed file as it was before, and no update is lost silently. Task A appends to B's growing log and exits 0, and
B then fails. If B's retry starts from the last committed version, A's line is gone. At first that happened. The repair left the file failed for everybody, so
B's retry got `EIO`. And only a file's creator was on record, so a joiner's retry got `EIO` even when nobody had been told 0.

These were reasoned:

| Option | Against it |
|---|---|
| A's `weir run` waits for the commit, and fails with it | B may be waiting for A, or may run all night |
| Take B's bytes out, and keep A's | A may have read them: a counter, or a database's page |
| The retry starts from what survives | It is not clean, and B's torn last write would pass for whole |
| Count A as failed afterwards | Its scheduler has been told 0, and will not run it again |
| **Split the cases** | One of them keeps the error |

- **Nobody was told 0.** Each joiner is logged, up to 64, and the file is clean to the retry of any of them, in any order.
- **It has no rule, and is closed when A exits.** It commits then, as it would for a reader. B's retry starts from that, as on a disk.
- **A only appended, and saw neither bytes nor size.** Its node commits a version of the last one and A's bytes, and B's retry starts from that.
- **A emptied it without a look, and nobody has written since.** Its node commits the whole file.
- **Otherwise** A's bytes may depend on those of a task that failed. No version has the first without the second, so the two promises cannot both be kept. The file stays failed, which
  loses nothing silently. A joiner outside `weir run` counts as told 0 from the start.

## The case that was missed

The fault load lost an update under a lock. A wrote the file, and B read that under the lock and renamed its own version over it. A's generation counted as deleted, so A got 0. B's
then failed, and a retry was shown the last committed version, which lacked A's line. Nobody had *joined* anything, so none of the cases above applied. The hole was older, but logging
joiners let more retries reach it.

## Versions behind a file

A generation that has not committed may have others *behind* it (core `shard/behind.rs`). One of those that commits becomes the previous version, which is what a retry sees. All go with the name's next commit.

| What is behind | Who commits it |
|---|---|
| Another task's growing file, which a rename has displaced | That task, under its own rule |
| The previous version and a successful task's appends, or that task's rewrite | That task, before it is told 0 |
| A file that has only been appended to, or a database, when its task is about to remove one that it may have copied from | That task, before the removal |

The last two are made while all is well, since the failure may be the loss of the node. That costs a copy each time, hence the limit of 16 MiB. Where no copy is made, the retry gets `EIO`.
