# A retry's new folder has the failed attempt's links

**Open.** A task makes a folder of files and links, and fails. Its retry is told that the folder is absent, makes it, and finds the old links there. `ln -s` and `cp -a` get `EEXIST`, and links with new names are there twice.
A review of [the fix that hides such a folder](retry-finds-its-folder-with-only-a-link-in-it.md) found it. That fix stays, since without it `[ -d ref ] || tar xf` succeeds with no files.

**Cause.** The links stay, since they may be all that is left of a queue.

**To avoid it,** use `ln -sf`, or empty the folder after the `mkdir`.

**Left to try.** Remove them at the `mkdir` unless the failed attempt removed another task's file.

**Test.** `tasks going_back::a_folder_that_a_retry_was_told_is_absent_is_empty_once_it_has_made_it`, which is expected to fail.
