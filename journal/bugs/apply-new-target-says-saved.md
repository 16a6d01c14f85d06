# A new `save_to` folder got only later files

**How it showed.** Pending links and folders were dropped, earlier files were not copied, and the wait gave 0.

**Cause.** `saved` did not say where, and an errand for another folder was dropped.

**Fix.** New rules make a shard owe again all that they send elsewhere.

**Tests.** `saving targets::rules_with_another_folder_send_everything_there`.
