# Half a store, or two versions of one, passed for a whole one

**Found by** independent testing of stores, before their release. The tests are in `stores versions`.

| How it showed | Cause | Fix |
|---|---|---|
| `cp -r` in a task that the rule does not list copied half of a growing store, and gave 0 | It listed the names at once, waited to open the first, and was then bound to the commit | Each listed folder's stamp is noted. Binding to another version gives `ESTALE`, unless the folder is listed again |
| A task of the `writer` step read files of two versions | That step was never bound | It is, unless several tasks fill the store |
| After `weir apply` had dropped the key, readers got a failed version, and the saved copy lost the names that it lacked | Only the rule made readers look at the store's state | `weir apply` refuses while such a store has not committed |
| A writer added to a freed store. It committed without its bytes, and `weir wait --saved` and `weir down` hung | The commit counted growing and failed files, and no freed ones | The task and the version fail, and `weir accept` refuses |
| A writer removed a store, moved a draft there and failed. The last version was gone | Only `mkdir` inherited it | So does a rename |
| A flagger under `weir work` ran twice on one store, after its maker had been lost and run again | It had changed the new store without reading it, so its success counted for the old match | A store that an attempt has changed counts as opened |
| A `mv` inside a store, outside a task, was refused, and failed the store all the same | The old name's removal came first | The new name is checked first |

`weir salvage STORE DEST` copied name by name. Of a failed version that had a last one, it gave the names that were there by then, each with its last committed bytes, which is neither version. It now lists the last committed version as the saver does, and asks for each file by its generation. So it does for a part of a store, and for a folder above one. The test is `a_salvage_copies_the_last_version_with_the_names_that_it_had`.
