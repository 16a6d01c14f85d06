# A dead node's `rmdir` takes effect later

**Found by** independent testing of the catalog: `dead-nodes-rmdir-takes-effect-later`.

**How it shows.** After a node has died in an `rmdir`, `mkdir -p` still finds the folder, and the next create in it gets `ENOENT`.

**Cause**, from reading the code. `remove_dir` drops the directory and then its name. Only a look inside finishes that, and `stat` and `mkdir` make none.

**Open.** No fix has been tried.

**No test.** The node must die between two requests of one call, and that order was not forced.
