# What heartbeats wait behind

Leases, Raft's heartbeats and all other work on the catalog shared one thread. A leader that is silent for 1 s is replaced, and a lease lasts 6 s.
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

## A standby

That left work which grows with a node's names: a new rule for all of them (173 ms for 100,000), loading a snapshot, and striking a lost
node from the holders. In proportion, the first would cause an election at half a million names on one node.

| Option | |
|---|---|
| Leave it: a held-up leader's callers are better off with an election | Our first answer, and wrong. All voters apply the same entry at the same time, so the next leader is held up too, and each election loads every view again |
| Cut each long piece of work into slices | An entry must apply as a whole, and any new long piece would bring the fault back |
| Raft on one thread and the catalog's state on another | Every request would change threads twice, on hosts that may have one core |
| A standby that speaks only when the core is late (kept) | No message and no connection more while all is well |

Repeating a heartbeat or its answer needs no agreement with the core, since Raft must bear late copies anyway. A lease does: the standby of the
root's leader shares the core's record of who is condemned, and has a majority of standbys confirm its term. Each learns of a new term before any
vote for it leaves. After three timeouts the standby gives up, so a core that is stuck for good is retired.

The port has a thread of its own too. The runtime's workers can all be waiting for the core's mutex, and no connection would be accepted.

The same benchmark, one run at a load of about 150, gave 12, 22, 22, 81 and 87 ms. The figure no longer depends on the work: the standby looks every
20 to 100 ms. In the simulator, cores that are held up for two timeouts keep their leases and their leaders, and in a test on real servers a lease
outlasts a listing that sleeps for longer than one. Nights with that fault among the others kept every promise under 6,500 seeds.
The standby does not go round a cut link.

## A leader that limps

A node that runs a tenth of the time is never silent for a second, so it stayed the leader. The core's own lateness cannot tell that from being busy,
and a busy leader should stay. The standby has nothing else to do, so its lateness can. Its sleeps are random, because a fixed 100 ms falls into step
with a limp of that period and is never late. A leader that has lately lost 0.7 s hands over to a voter that has not; one pause counts for 0.4 s at most.
That takes a tick of its core, which may be starved for seconds. So voters that do not limp ignore the heartbeats of a standby that does, and elect another.
