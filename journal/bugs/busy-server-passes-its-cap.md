# A busy server can pass its cap by a few MiB

**How it showed.** Under crowds of tasks and repeated faults, servers of 64 MiB peaked at up to 166, where 160 are allowed.

**Cause.** The store gives up memory for what the heap takes, but only after it has measured that, and spilled. A node past its first share gives up next to none, since later steps need that room to drain it.
The limits on open files and waiting calls count on half of `--memory` all the same.

**Fix, in part.** A node with room to spare begins to give memory up 16 MiB sooner. No test shows what that gains.

**Open.** A full node with as many open files as it takes can still pass the cap: 131 MiB of 128. To give up more there would take the room that drains it. Lower limits would refuse the 10,000 open files that the smallest node is to hold.

**Test.** `a_full_node_with_all_the_open_files_that_it_takes_stays_within_the_cap`, which is expected to fail.
