# A new folder's own files were set aside as an earlier version

Reproducers: `last-file-of-folder-set-aside`, `new-folder-is-set-aside-as-old`.

**How it showed.** Under `"close"`, a tenth of tasks had their last files moved to `.weir-replaced`, and every status was 0.

**Cause.** A commit in flight at the task's end was saved before the errand that looked for taken names.

**Fix.** [One saver](../one-saver.md) lists what is saved before a new folder's first copy, and sets aside only listed names.

**Tests.** `saving folders::a_new_folders_last_files_are_not_taken_for_an_earlier_version`.
