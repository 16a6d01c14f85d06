# `down --discard` wiped another cluster

**How it showed.** With two clusters' settings naming the same `data_dir`, one's discard killed the other's servers and deleted its files, with status 0.

**Cause.** Whatever held a `data_dir`'s lock was taken for this cluster's server.

**Fix.** `data_dir::check` reads the cluster and node from the log's header before `up`, `down`, `drain` or a delayed discard signals or deletes anything.

**Test.** `guards`: `discarding_spares_another_cluster_in_the_same_data_dirs`.

**Cost.** A store of a later format cannot be discarded by this release, since its owner cannot be read.
