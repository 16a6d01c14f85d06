# `down --discard` wiped another cluster

**How it showed.** With two clusters' settings naming the same `data_dir`, one's discard killed the other's servers and deleted its files, with status 0.

**Cause.** Whatever held a `data_dir`'s lock was taken for this cluster's server.

**Fix.** `data_dir::check` reads the cluster and node from the log's header before `up`, `down`, `drain` or a delayed discard signals or deletes anything.

**Test.** `commands`: `discarding_spares_another_cluster_in_the_same_data_dirs`.

**Cost.** A store of a later format cannot be discarded by this release, since its owner cannot be read.

**The same kind.** A discard removed the whole of `bookmarks/` in the cluster's folder, with any files of the user's. It removes only the nodes' numbered files: `a_discard_spares_the_users_files_in_the_clusters_folder`.
