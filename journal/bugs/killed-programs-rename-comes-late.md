# A killed program's rename was carried out after its successor's work

**How it showed.** A lock's holder got `kill -9` while its rename waited for a disk. The next holder updated the file and exited 0, and the dead program's rename then replaced that update. A `--task`'s killed attempt did the same to its retry. Found by independent testing of the catalog.

**Cause.** A rename, `mkdir` or `rmdir` ran in a task of its own, which never asked whether its caller lived. The caller's locks and its task's pass went with the process.

**Fix.** The steps before a change is sent end with their caller. A change that has been sent counts as abandoned until it is answered (fs `abandoned.rs`). Its task's end and fence wait for that, and so does every lock that is taken or given up on its node (mount `calls/killed.rs`). See [the decision](../changes-of-the-dead.md).

**Tests.** `order killed`, and the unit test of `abandoned.rs`.

**Reproducers.** `catalog/killed-holders-rename-undoes-the-next-update.py` and `catalog/killed-attempts-rename-replaces-its-retrys-result.py`.
