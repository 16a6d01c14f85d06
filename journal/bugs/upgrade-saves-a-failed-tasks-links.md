# An upgrade saves a failed task's links

**Open.** Under 0.4.0, a task makes a link or an empty folder in a product whose rule is on its folder, and fails. After the upgrade, `save_to` has that product's folder with those in it, but none of its failed files.
A review of [the fix for such folders](upgrade-saves-folder-without-its-links.md) found it.

**Cause,** from the code. The upgrade owes every link and empty folder there, whoever made it.

**To avoid it,** retry the task or remove its folder before upgrading.

**Left to try.** Leave out those whose maker failed, for its retry to save.

**Test.** `saving upgrade::the_links_of_a_task_that_failed_under_the_last_release_are_not_saved`, which is expected to fail.
