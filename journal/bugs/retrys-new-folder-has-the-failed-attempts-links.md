# A retry's new folder had the failed attempt's links

A task made a folder of files and links, and failed. Its retry was told that the folder is absent, made it, and found the old links there. `ln -s` and `cp -a` got `EEXIST`, and links with new names were there twice.
A review of [the fix that hides such a folder](retry-finds-its-folder-with-only-a-link-in-it.md) found it.

**Cause.** The links stayed, since they may be all that is left of a queue.

**Fix.** The retry's `mkdir` removes the links that the failed attempt [made under free names](restore-leaves-a-failed-tasks-links.md), if that attempt did nothing that lasts.
Before a task commits a file, or removes, moves or replaces what it has not made, it tells each folder with its links to keep them. So this holds if its node is lost too.

**Tests.** `tasks going_back::a_folder_that_a_retry_was_told_is_absent_is_empty_once_it_has_made_it`, `a_lost_tasks_retry_unpacks_its_links_again`, `a_retry_finds_the_links_that_a_committed_file_may_speak_of`.

**Cost.** One log entry for each folder in which a task makes links. A stored field and a log entry are new in format 8. A link that was made for an item of a queue outside the mount goes, as a file does.

**Open.** After a commit or such a removal the links stay, and so do those that were renamed, as by `ln -sfn`: `a_retry_can_make_its_link_again_after_its_task_has_removed_a_ticket`, which is expected to fail.
The same calls come from a task that has turned its ticket into the link, and whose retry needs it. Use `ln -sf`, or empty the folder after the `mkdir`.
