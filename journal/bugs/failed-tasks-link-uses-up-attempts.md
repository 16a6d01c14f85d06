# A failed task's link used up its readers' attempts

**Found by** independent testing of the core: `failed-tasks-link-uses-up-attempts`.

**How it showed.** The match was given up, and stayed so after the link had been made again.

**Cause.** Neither the attempt nor the scout took a symbolic link for an input.

**Fix.** Both do. The link is sound once its maker's task has succeeded.

**Cost.** None.

**Test.** `keeping matches::a_failed_tasks_link_uses_up_no_attempt`.
