# An append got `EBUSY` from its own node

**How it showed.** Six processes on one node appended to a file under `"close"`. In 2 of 10 runs, one was told that another node was writing it.

**Cause.** By reading: a call had seen the file growing, and the file then committed and was forgotten before the call looked for it among this node's.

**Fix.** If the generation is this node's own and has ended since, the call looks again.

**Test.** `handles appends::racing_appends_on_one_node_all_arrive`.

**Cost.** One more look, only where the answer would have been `EBUSY`.
