# Replacing a folder that was still being saved stopped saving

**How it showed.** 2,000 files stayed unsaved for good, on a sound disk.

**Cause.** New files held every job and waited for an errand, which waited for the old files.

**Fix.** [One saver](../one-saver.md) takes only debts that wait for nothing, oldest directory first.

**Tests.** `saving folders::a_large_folder_that_replaces_an_unsaved_one_is_saved`.
