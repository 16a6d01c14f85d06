# `salvage --restore` left a failed task's links

**How it showed.** A restored folder kept the links that the failed task had added, and `save_to` then got them. A tester of the operator's commands found it.

**Cause.** The restore looked only at files and folders.

**Fix.** A link records the place where it was made, unless its task had taken something away from there. The restore removes the failed task's links that are still in that place, those to the files and folders that go, and those in such folders.
Its other links may have replaced one of the last version, so they stay: a link keeps no earlier version. So do those from before log format 8, which added the field.

**Failed attempt.** Removing all of its links. A review found that this deleted those that the task had only made again, as `ln -sfn` and `tar` do.

**Tests.** `commands folders::a_restore_removes_the_links_that_the_failed_task_added`, `a_restore_removes_a_new_link_to_an_old_file`.
