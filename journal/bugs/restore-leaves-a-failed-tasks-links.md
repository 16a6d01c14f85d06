# `salvage --restore` left a failed task's links

**How it showed.** A restored folder kept the links that the failed task had added, and `save_to` then got them. A tester of the operator's commands found it.

**Cause.** The restore looked only at files and folders.

**Fix.** It removes that task's links to the files and folders that go, and those in such folders. Its other links stay, since a link keeps no earlier version.

**Open.** So a new link to anything else is left in the restored folder: `a_restore_removes_a_new_link_to_an_old_file`, which is expected to fail. Remove it by hand. Left to try: having the log say whether a link took the place of another.

**Failed attempt.** Removing all of its links. A review found that this deleted those that the task had only made again, as `ln -sfn` and `tar` do.

**Test.** `commands folders::a_restore_removes_the_links_that_the_failed_task_added`.
