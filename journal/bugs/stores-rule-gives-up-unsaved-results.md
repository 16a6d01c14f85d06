# A store's rule gave up results that were yet to be saved

**Found by** independent testing of an upgrade from 0.11.0.

**How it showed.** A cluster was stopped while its `save_to` folder was read-only, with folders owed under `out/*.zarr`. After the upgrade, `weir apply` put a store's rule in that rule's place, as the changelog says.
`weir wait --saved` then gave 0 with the last night's version in the copy, and `weir down --discard` gave 0. A folder that another task had removed was never saved, even after `weir accept`.

**Cause.** No file in a store has a `save_to` of its own, so the new rules struck off those debts. A folder that was not yet a store owed nothing either, and the wait's last look passed over it.

**Fix.** `weir apply` waits 3 s for what is owed where a new saved store's rule can match, and is then refused. Both commands give 1 for a folder that has yet to be converted.

**Cost.** They do so even if its copy is whole. A folder that commits between the check and the new rules, and is removed before it is converted, is still not saved.

**Tests.** `saving upgrade::a_stores_rule_gives_up_no_file_that_is_yet_to_be_saved` and `a_folder_that_is_older_than_its_stores_rule_is_not_taken_for_saved`.
