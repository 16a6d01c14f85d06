# A retry's new folder has the failed attempt's links

**Open in 0.8.0.** A task makes a folder of files and links, and fails. Its retry is told that the folder is absent, makes it, and finds the old links there. `ln -s` and `cp -a` get `EEXIST`, and links with new names are there twice.
A review of [the fix that hides such a folder](retry-finds-its-folder-with-only-a-link-in-it.md) found it. That fix stays, since without it `[ -d ref ] || tar xf` succeeds with no files.

**Cause.** The links stay, since they may be all that is left of a queue.

**To avoid it,** use `ln -sf`, or empty the folder after the `mkdir`.

**Failed attempt.** Removing them at the `mkdir`, unless the failed attempt had committed a file or removed what it had not made. A review showed that this loses links with status 0 (`retry-loses-links-whose-marker-stays`):
`test -d done/1 || { ln -s ../d w/1; mkdir done/1; }` does not make its link again. The marker may be any folder, link or other task's file, or lie outside the mount, so weir cannot tell which links the retry will make.

**Tests.** `tasks going_back::a_folder_that_a_retry_was_told_is_absent_is_empty_once_it_has_made_it` in 0.8.0, and `a_retry_finds_the_links_that_a_marker_speaks_of`.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry finds the folder, as on a disk. Under `retry = "clean"`, it and its links are gone. The test is `retries going_back::a_retry_finds_its_earlier_attempts_folders_and_links`.
