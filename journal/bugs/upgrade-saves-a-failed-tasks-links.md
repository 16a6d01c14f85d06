# An upgrade saved a failed task's links

**How it showed.** Under 0.4.0, a task made a link or an empty folder in a product whose rule is on its folder, and failed. After the upgrade, `save_to` had that product's folder with those in it, but none of its failed files.
A review of [the fix for such folders](upgrade-saves-folder-without-its-links.md) found it.

**Cause.** The upgrade owed every link and empty folder there, whoever had made it.

**Fix.** Each of those errands names its maker, and the saver drops it if that task has failed. A retry saves what it finds made, as ever.

**Test.** `saving upgrade::the_links_of_a_task_that_failed_under_the_last_release_are_not_saved`.
