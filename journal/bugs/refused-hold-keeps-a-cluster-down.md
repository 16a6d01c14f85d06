# A refused `--max-level` keeps a cluster down

**Found by** independent testing of the guards and the admitted limits: `refused-hold-keeps-a-cluster-down`.

**How it shows.** After `weir up --max-level` is refused from a login host, a plain `weir up` fails too.
The cluster had been started over ssh and stopped, and the level was below its own.

**Cause**, from reading the code. A login host has none of the nodes' disks, so the hold is remembered before the servers refuse it. [An earlier fix](refused-hold-is-remembered.md) covers hosts that have one.

**Fix.** If no server answers, `weir up` asks the hosts for the levels of their logs before it remembers a hold.

**Cost.** One more call to each host, only with `--max-level`.

**Test.** `hosts ssh::a_hold_that_is_refused_from_a_login_host_is_not_remembered`.
