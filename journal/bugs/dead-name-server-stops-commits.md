# A dead first name server stops every commit

**Found by** independent testing of large sites.

**How it shows.** The C library takes 5 s to give up on its first name server. Every other program goes on, but no file commits, and `weir status` calls every node unreachable.
`weir wait` took 5 s for each host of the cluster.

**Cause.** Each connection looked its name up inside its limit of 1.9 s, and threw the answer away when that ran out. The commands had a limit of 2 s. Four places looked all the hosts up, one after another.

**Fix.** `weir-net` keeps each answer for the life of the process. A lookup has a thread of its own, so it outlasts a caller that gives up, and many run side by side.
A name is looked up again only when its address fails. The commands look up before their own limit begins, and `weir wait` finds this host's servers by their sockets.

A refused connection is taken for a server's death, and ends its lease early. From a kept address that could be false: the name may lead to another host by now.
So a refusal counts only once a fresh lookup has given the same address.

**What was not done.** To look every name up at the start would take 4 million questions on 2,000 nodes. To refresh on a timer would start a thread for each peer at once while a name server is down.

**Cost.** While the first name server is down, a command takes 5 s longer, and so do a node's first connection to a peer and the news of a crash.

**Tests.** `hosts names::`, with two name servers in the test's own network namespace. The first failed on the code before.
