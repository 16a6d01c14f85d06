# The simulator, and what it found

## How to know the truth

| Option | For | Against |
|---|---|---|
| Read the replicated state through a test hook | Exact, simple checks | Checks the core against itself, and not what a program would see |
| A reference model and a linearizability search | Independent | Exponential where requests have unknown outcomes, which is the interesting case |
| **A ledger of what was asked (chosen)** | Independent, linear, and points at the step | Bounds, not equality: whatever was asked and not refused may have happened |

Bounds are weak on names that many programs fight over. So one kind of program works on names of its own and must get exactly
the answers of a local disk, and at the end everything must be exactly what the rules call for.

Programs are `async` functions on a one-thread executor of about 100 lines, so that "create, grow, commit, and on refusal choose
another second" reads as it does in the server. A crash drops them.

Nights are short (about 20 virtual seconds) and small (3 to 8 nodes). Most bugs below needed a fault inside the few
hundred milliseconds after another, which many short nights try more often than a few long ones.

## Bugs in the core

| Bug | How it showed |
|---|---|
| Any seat filled by a snapshot panicked in the Raft library | 164 of the first 200 nights |
| A lost majority was for ever ([its own page](lost-majorities.md)) | About 1 night in 10 |
| Taking a new seat destroyed an old one that still counted, so one wipe stopped a group | Seen in a few of 3,000 |
| A dead process's join arrived late, and retired its successor under a valid lease | 1 in 3,000 |
| A spare copy's grace ran on through an outage, and **the last copy was discarded** | 1 in 3,000 |
| A seat that was given up and given again was never taken | 1 in 3,000 |
| A view that was loaded again showed smaller sizes | 3 in 3,000 |
| A leader removed a seat that was there and kept one that was wiped | 5 in 10,000 |
| A claim was logged after the disowning of the same copy, so a damaged copy counted | 1 in 12,000 |
| A seat was elected before it learnt of its removal, and the library panicked | 1 in a run of 100,000 that was stopped there |
| An old disk woke during a slow election and elected a voter that lagged, so **the shard lost entries** | 1 in the next, also stopped |
| The cluster called itself settled just after a voter was wiped, and a second loss stopped it | 1 in the third 100,000 |
| A roll call missed a node that had just been added | 1 in the same |
| A founder died before it took its seat, so one wipe looked like a lost majority and failed healthy files | 3 in 20,000 storms that began during founding |
| A removed seat was erased while a follower had yet to store that its removal was committed, with the same result | 1 in a later 100,000 |
| An update went round a ring of views for ever, and kept them looking fresh | Garbled messages |
| Absurd indexes and terms made the library panic | Garbled messages |
| A size was lost in a rename between directories; a cluster could be founded twice | Reading |
| A leader with an old disk could wake before the others had elected | Asking why a planted bug was missed |

## Where the simulator was wrong

Four of the first 19 planted bugs were missed, all for want of a workload and none for want of a check. No commit was slow enough
for its second to be retired meanwhile, no commit raced a failure, and no voter lagged while a disk was old or slow. Holding up one
commit in eight then found the claim that overtook its disowning.

Three checks failed late in the first 100,000 seeds, and we called all three wrong. An independent reading found each replacement
more lenient than it had to be, and one of the checks had been right all along:

| The check | The first replacement | What it is now |
|---|---|---|
| A file counted as wrongly gone if a rename of it had been refused | A request on any of its names, ever, excused it | Only a request on a name that it may still have, made late enough to find it there |
| A directory counted as unfired again after it had been removed | Any request to remove it excused that | Only one that was not refused |
| One wipe during founding was held to lose nothing | Any wipe in a storm that began during founding excused the whole catalog | The original check, unchanged. The system was wrong |

For the last, we had argued that a first seat which was never taken cannot be told from a wiped one. That is true, but it is a reason
not to serve while there is one. With the excuse removed and every night made such a storm, 3 of 20,000 failed, all alike: a founder died
before it took its seat, the other two opened the shard, and one wipe then looked like a lost majority and failed healthy files. A new
shard now opens only when every voter has stored an entry. The same 20,000 pass, and a scenario meets the case on purpose.

The checker also took it for granted that a rename to an unmet rule deletes the committed file, because the core did. That loses a
commit if the renaming node dies. The moved generation is now kept like the old one of a rewrite. If the new name had a committed
file of its own, there are two candidates and one place: the moved one stays, since a rename is a request to destroy the other.

Its worst miss was about speed. With infinitely fast processors, 300 watchers of 50,000 files looked easy, while on real one-core
machines that load collapsed in reloads and retries. Counts of messages say nothing of what timeouts do once queues form.

So servers can now be given one processor, with a cost for each message and byte. At 100 µs and 20 ns, 50,000 creates under 100
watchers took 20.4 s on the core that had collapsed, and 12.0 s once requests shared log entries. At 50 µs and 40 ns, sizes trailed by
1.5 s, and by 6 s after the owner's crash. That is strain, but not the collapse itself, which this model has not reproduced.

## A rewrite that overtakes a rename

Seed 11861 reported a needed copy as discarded. The log had taken a create before a rename that was asked earlier, so the rename moved both
generations, and the new one's commit rightly dropped the old. The checker was wrong: it forgot a file's former name once a rename's answer
showed the file, even as the previous generation. It now keeps that name's requests in this one case (548a12f).

## What the checker holds

| Promise | Checked at every step |
|---|---|
| `commit` | A file is committed only with the sum that its home asked for, once two nodes had it whole |
| `fate` | It has one fate on all nodes, and does not fail or vanish while its writer is healthy |
| `copies` | No copy is discarded while it is needed, as that of a deleted file is until it is saved |
| `bytes`, `end` | A read gives just what was written there, once that is final, and is short only at the end of a committed file |
| `read` | No reader is told that a file which is kept has gone |
| `push` | No copy comes out different from its home's |
| `firing` | A directory fires only when its rule is met and no member is unfinished, and never grows after |
| `keep` | Nothing is freed before it is read, awaited and saved |
| `once`, `steps` | Each request takes effect once |
| `sync` | After a sync, a view shows all that any node had seen before it. After an `fsync`, the second holder has every byte |
| `views`, `sizes` | Views never go back. Sizes never shrink, or run ahead of the writer |
| `fencing`, `bystanders` | A retired node does not serve, and one node's fault retires no other |
| `ids` | No incarnation or generation id is given twice |
| `progress` | Within 90 s of healing: every request answered, every file settled with two copies, voters replaced, rules carried out, renamed directories under their new paths, garbage gone, views equal |

In a disaster, the checks that assume a complete log are off. Those on commits, `keep`, fencing, ids, early firing and progress stay on.

## Runs

Seeds 0 to 99,999 all passed at commit c19926b, when the data plane was still a model: 4.0 million commits in 600 virtual hours. 20,000 seeds took about 90 s on 8 cores.

Of the 24 bugs that were then planted in the core, all were caught: 17 by the first 500 nights, and 7
only by scenarios. Among them:

| Bug | Nights of 500 that catch it |
|---|---|
| A commit with one copy | 349 |
| A retired node still answers | 33 |
| A failed file commits | 245 |
| A directory fires over a growing file | 173 |
| A node that cannot hear keeps its lease | 3 |

24 more are planted in the data plane (`plant-bugs data:`). All are caught: 14 by the first 500 nights, and 10 only by scenarios.

| Bug | Caught by |
|---|---|
| A resumed push skips what was rewritten | 77 nights of 500 |
| Gathered bytes survive a rewrite | 11 nights |
| A repair waits for ever on a dead link | 73 nights |
| The other holder is not pinned | A scenario |
| Every read fetches at once | A scenario |

## Figures

All are in virtual time, with a 1 ms round trip, syncs of up to 2 ms and the default timeout of 10 s. They are the protocol's share of each
delay. Messages and bytes count both directions, and only the catalog's. Run `cargo run -p weir-sim --bin weir-measure -- COMMAND`.

`death --seeds 60`: a node with 10,000 files open, in clusters of 3, 5 and 8. In half the runs it leads the root group.

| | Last reader's error, median and worst | Other writers' longest stall, median and worst |
|---|---|---|
| Crash | 23 ms, 29 ms | 28 ms, 109 ms |
| Silence | 9.0 s, 9.6 s | 1.2 s, 2.4 s |
| A pause of 2 s | No error | 1.2 s, 1.8 s |

`directory --watchers N`: 50,000 files that all grow all the time, written from 20 nodes.

| Watching nodes | 3 | 30 | 300 |
|---|---|---|---|
| Owner: messages, MB a second | 284, 20 | 292, 20 | 292, 21 |
| Busiest other node: messages, MB a second | 154, 20 | 202, 20 | 750, 21 |
| Oldest size shown | 0.45 s | 0.30 s | 0.40 s |
| The same, after a relay crashes | 0.45 s | 0.30 s | 0.40 s |
| The same, after a relay falls silent | 0.45 s | 1.55 s | 1.70 s |
| The same, after the owner crashes | 0.75 s | 0.65 s | 0.80 s |
| Last close to the firing on every node | 4 ms | 5 ms | 6 ms |

The 750 messages are the root leader's, nearly all heartbeats: two a second for each node.

`night`: 1,000 nodes and 62 shards, with 400,000 files written from 400 nodes at 4,000 a second.

| | |
|---|---|
| First start, until all serve | 0.5 s |
| Idle, messages a second: the median node, and the busiest | 4, 2,070 |
| During the night, the busiest node | 3,346 messages and 2.5 MB a second |
| Longest create and commit | 13 ms |
| The root leader is destroyed, until its files have two copies again (a copy takes up to 60 ms) | 1.3 s |
| Every server stops and starts, until healthy | 4.0 s |

`footprint`: heap bytes for each file, with names of 17 bytes. The allocator's own overhead is not counted, and simulated files have no times.

| Where | 400,000 files | 4 million |
|---|---|---|
| On each voter of its shard | 48 | 47 |
| On each node with its directory in view | 28 | 29 |
| On each node with a copy | 78 | 78 |

In a cluster of five nodes or fewer, every node is a voter of every shard.
