# `weir salvage FILE -` fails when its pipe pauses

**Found by** independent testing of large sites.

**Cause.** `TCP_USER_TIMEOUT` also ends a connection whose live receiver takes nothing, and the commands' connections had it at the cluster's timeout.
The command also wrote on its only thread, so a slow pipe would have made it take its own silence for the server's.

**Fix.** A server lifts that limit for every answer that is a stream: a salvage, a listing and the record. The kernel's own limits still end a dead peer. The command writes on another thread.

**Test.** `commands recovery::salvage_waits_for_a_pipe_that_pauses_for_longer_than_the_clusters_timeout`.
