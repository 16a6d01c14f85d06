# A file that was renamed and back, and then deleted, was never saved

**How it showed.** While `save_to` was read-only, a task made a store and renamed its metadata away and back. Another removed the store, and a third put a new one there. The copy had a chunk of the first beside the second,
and `weir wait --saved` gave 0. The check of the promises found it.

**Cause.** The first rename left a withdrawal. When the file had come back and been deleted, that cancelled its debt. With no name in common, the second version then joined the first.

**Fix.** A rename's withdrawal says when the file had left, and does not cancel a later debt.

**Test.** `saving folders::a_file_that_its_task_renamed_and_back_is_saved_though_another_deletes_it`.

**Cost.** One more log entry when a task renames its own committed file from a saved name.
