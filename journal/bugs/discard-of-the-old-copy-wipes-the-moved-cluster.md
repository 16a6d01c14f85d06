# A discard of an old copy of the folder wiped the cluster that had moved

**How it showed.** A local cluster was stopped, copied to a larger disk and started there. `weir down --discard` in the old place stopped the new servers and wiped both, with status 0. A tester of the operator's commands found it.

**Cause.** The copies have the same ports and secret, and the command told whoever answered.

**Fix.** A server says where its files are. `weir down --discard` and `weir drain` refuse if one on this host keeps them elsewhere than their own folder says. The other commands still take a copy for the running cluster's folder, as they do on another host.

**Test.** `commands destroying::a_discard_of_an_old_copy_of_the_folder_spares_the_cluster_that_has_moved`.
