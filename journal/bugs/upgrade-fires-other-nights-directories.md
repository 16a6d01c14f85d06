# The first night after an upgrade fired other nights' directories

Under 0.4.0, Monday's step failed with its directory half filled, `weir reset` was run, and Wednesday's folders were made ahead. After the upgrade, Tuesday's success fired all three.
A tester of the operator's commands found it.

**Cause.** 0.4.0 kept its resets from the roster, so tonight seemed to have begun with the cluster. Nor did it tell a directory that it had only been given folders.

**Fix.** When the first node of this release joins, the root group publishes each writer's last reset. A shard marks as prepared each unfired directory that holds only folders and hidden files.

**Test.** `commands upgrade::the_first_night_after_an_upgrade_fires_only_its_own_directory`, on a cluster that 0.4.0 stored.
