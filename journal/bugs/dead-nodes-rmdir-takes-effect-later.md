# A dead node's `rmdir` takes effect later

**Found by** independent testing of the catalog: `dead-nodes-rmdir-takes-effect-later`.

**How it showed.** After a node had died in an `rmdir`, `mkdir -p` still found the folder, and the next create in it got `ENOENT`.

**Cause.** `rmdir` dropped the directory and then its name. Only a look inside finished that, and `stat` and `mkdir` make none.

**Fix.** It now takes the steps of a rename onto an empty directory: the directory is frozen, its name goes, and it is dropped. If the remover is retired in between, the shard's leader drops or thaws it, by whether the name has gone. Level 11 has all those requests.

**Cost.** One more entry in the log for each `rmdir`. A create in a folder whose remover has just died waits for that node's retirement.

**Test.** `weir-sim model::a_folder_is_there_or_is_not_whenever_its_remover_dies`, which kills the remover at 160 moments.
