# `--shards` could not be changed on several hosts

**How it showed.** After `weir down --discard` over ssh, `weir up --shards 2` still said to run that command. A tester of the operator's commands found it.

**Cause.** Only a local cluster was ever known to have no catalog. A wrong count is not harmless, since a lost root is formed again with it.

**Fix.** `weir up` asks every host. For hosts that are started by hand it cannot, and says to make a new cluster.

**Test.** `hosts ssh::the_shards_change_once_every_host_has_discarded_its_files`.
