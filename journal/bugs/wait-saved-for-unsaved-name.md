# `wait --saved` gave 0 for a file that no rule saves

**How it showed.** A script would go on to remove it.

**Cause.** It asked whether any rule could match at or below the path.

**Fix.** It goes by the file's own rule, and refuses a folder that has only such files.

**Tests.** `saving waits::a_wait_for_what_no_rule_saves_is_refused`.
