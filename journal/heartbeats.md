# What heartbeats wait behind

Leases, Raft's heartbeats and all other work on the catalog share one thread. A leader that is silent for 1 s is replaced, and a lease lasts 6 s.
Nobody knew how near a busy node came to either. Each node now reports its longest wait, as `longest_heartbeat_wait_ms` in `weir status --json`.

`bench/heartbeats.sh WEIR 40000`, on five nodes, in a test build. Three runs of each ran side by side, on 32 cores with a load of about 80. Each
figure is the longest wait so far on any node, in ms:

| After | Before (`3e256bc`) | After (`86f5514`) |
|---|---|---|
| Creating 40,000 files | 13, 11, 14 | 10, 13, 8 |
| A new view, and 21 listings | 31, 51, 40 | 28, 43, 21 |
| `weir apply` of 2,000 more rules | 285, 293, 266 | 28, 43, 21 |
| `weir apply` of a new rule for every file | 285, 338, 266 | 95, 96, 121 |
| Adding a node and draining one | no longer | 175, 251, 279 |

No run had an election but the drained leader's. Listings and views were never the danger. Compiling rules was, and then judging every name again.

**Kept: servers compile rules before they are logged, and a shard judges its names again only if a rule for them has changed.** The last row is probably the
new node compiling its rules as it joins, before it has a seat. That was not checked.

**Not built: heartbeats from a thread of their own.** It would keep a leader in office while its thread is stuck, and its callers would wait just as long. They are better off with an election.

So heartbeats do still wait, for work that grows with a node's names: a new rule for all of them (173 ms for 100,000, in one run), loading a
snapshot, and striking a lost node from the holders. In proportion, the first would cause an election at about half a million names on one node, which
is twenty nights' worth on a voter of 500 nodes.
