# A withdrawal took away the copy of a later file

**How it showed.** During an outage a task deleted its own `a`. Another wrote `a` again, and a third deleted that. With over 2,048 errands waiting, the second `a` was saved and then
removed, or set aside if its bytes differed. `weir wait --saved` gave 0. A freed file that was renamed to `a` met the same end with no backlog.

**Cause.** A file cancels a withdrawal at its path only if the saver sees both, and a shard lists withdrawals last. A freed file cancelled none.

**Fix.** When the list is cut short, the saver also asks for the withdrawals at the paths that it is about to fill. A freed file cancels one as any other does.

**Tests.** `saving successors::a_withdrawal_behind_a_backlog_leaves_a_later_files_copy`, `saving names::a_freed_files_copy_is_not_withdrawn_for_an_earlier_file_under_its_new_name`.

**Cost.** Behind a backlog, each look at the shards takes one more question for each shard.
