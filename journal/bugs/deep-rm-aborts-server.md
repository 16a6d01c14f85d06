# Deep trees overflowed a server's stack

Reproducers: `deep-rm-aborts-server`, `retry-in-deep-folder-kills-server`.

**How it showed.** `weir rm -r` of 700 levels aborted a server. So did a retry that looked at 500 levels of its failed folders.

**Cause.** Three walks recursed.

**Fix.** Each keeps a list of its work.

**Test.** `a_deep_tree_is_removed`, `a_clean_retry_starts_without_deep_leftovers`.
