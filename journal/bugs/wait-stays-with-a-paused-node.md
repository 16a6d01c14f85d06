# `weir wait` stayed with a paused node for 12 s

**How it showed.** The node that `weir wait` had chosen was paused. The command took 12 s for a file that was committed, where 5 are promised. A review of the earlier fixes found it.

**Cause.** It turned to another node only after three questions had gone unanswered.

**Fix.** Every 1.5 s it has its node reach the catalog. If that takes over 1.5 s, it asks another node too, and takes the first answer. The first wait goes on, since that node may only be slow.

A wait inside a task still stays with that task's node for 12 s. Only that node knows the task, and its programs wait while it is paused.

**Test.** `commands lost_nodes::a_wait_is_held_up_by_a_paused_node_for_less_than_five_seconds`.

**Cost.** One question to the root group every 1.5 s, for each wait outside a task.
