# After an upgrade, a folder was saved without its links and empty folders

The rule was on a folder, `img/*.ms`, whose contents 0.4.0 did not save. After the upgrade, `weir wait --saved img/x.ms` gave 0 with only the files saved. A tester of the operator's commands found it.

**Cause.** The index finds the files that are owed. Links and empty folders are owed by errands, which their makers' tasks add, and those had ended under the old release.

**Fix.** When a shard leaves an edition before 2, it owes each link and empty folder that is saved only by the rule of a folder above it.

**Test.** `saving upgrade::a_folder_that_the_last_release_did_not_save_is_saved_with_its_links_and_empty_folders`, on a cluster that 0.4.0 stored.
