# `salvage --restore` left a failed task's links

**How it showed.** A restored folder kept the links that the failed task had added, and `save_to` then got them. A tester of the operator's commands found it.

**Cause.** The restore looked only at files and folders.

**Fix.** It removes that task's links too. One that the task put in another's place goes as well, like any name that it deleted.

**Test.** `commands folders::a_restore_removes_the_links_that_the_failed_task_added`.
