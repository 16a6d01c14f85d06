# Shards or one group; a push tree or cached pulls

All figures are the simulator's, with a round trip of 1 ms and infinitely fast processors. They count messages and bytes, sent
and received, so they show where load lands and not when a machine gives way. They were taken together, before leaders batched
requests into shared entries; `docs/simulator.md` has the current ones.

## Shards or one group

The number of shards is a setting, so both were the same code: `weir-measure night --nodes 500 --files 40000 --shards N`. That
is 200 writers at 4,000 files a second, then the crash of a leader, then a restart of everything.

| | One group | 31 shards |
|---|---|---|
| Busiest node during the night, messages a second | 82,109 | 10,825 |
| Busiest node during the night, MB a second | 7.2 | 2.3 |
| Longest create and commit | 10 ms | 10 ms |
| Second copies restored after the crash | 1.2 s | 1.3 s |
| Healthy after the restart | 2.7 s | 4.0 s |
| Busiest node during the restart, MB a second | 5.1 | 0.7 |
| Catalog on a voter at 4 million files (projected from bytes a file) | 1.4 GB | 45 MB a seat |

**Shards.** One group is simpler, renames everywhere atomically, and restarts sooner. But its leader needs 20 messages for each
file of the whole cluster, on a machine that also runs programs. Every replaced voter copies the whole catalog, and every
retirement scans it while nothing else is served.

We expected shards to divide the peak by their number. They divide it by 8, because a night writes one scan's directory at a
time, and a directory is in one shard. The load moves from leader to leader; it is not spread at any moment. The longer the
window, the better it looks: over 400,000 files on 1,000 nodes the busiest node averages 4,444 messages a second.

## A push tree or cached pulls

Commit 86c930e has the pulls: each node asks the leader every 400 ms, and gets what has changed, with only the last size of each
file. That is the kindest form of it, since a plain cache would fetch the whole listing. `weir-measure directory --watchers N`
has 50,000 files that all grow all the time. Their 20 writers' nodes have views too.

| Watching nodes | 3 | 30 | 300 |
|---|---|---|---|
| Owner, messages a second: tree | 264 | 264 | 272 |
| Owner, messages a second: pulls | 369 | 505 | 1,862 |
| Owner, MB a second: tree | 20 | 20 | 21 |
| Owner, MB a second: pulls | 54 | 111 | 682 |
| Busiest other node, MB a second: tree | 20 | 20 | 21 |
| Busiest other node, MB a second: pulls | 2.2 | 2.5 | 2.5 |
| Oldest size shown: tree | 0.30 s | 0.35 s | 0.35 s |
| Oldest size shown: pulls | 0.60 s | 0.65 s | 0.65 s |
| Last close to the firing everywhere: tree | 3 ms | 12 ms | 6 ms |
| Last close to the firing everywhere: pulls | 363 ms | 334 ms | 335 ms |
| Oldest size after a watcher falls silent: tree | 0.30 s | 1.65 s | 1.65 s |
| Oldest size after a watcher falls silent: pulls | 0.65 s | 0.65 s | 0.65 s |

**The tree.** Pulls miss two targets by their nature: the owner's load grows with the watchers, to 5.5 Gbit/s, and a firing waits
for a cache to expire. They win where the tree is weak: no watcher works for another, so none can hold another up. A relay carries
as much as the owner does, four copies of the stream.

## What an entry costs

An entry was 410 bytes on a voter and 396 in a view, since it sat whole in half-empty tree nodes and was copied into each change.
Behind a shared pointer it is 347 and 289, and a leader's own view shares its entries. Most of the rest is `Generation` itself:
two vectors and a shape that are nearly always small or empty. Entries were later [packed](packed-catalog.md).

## A view can skip a commit

A pause of two seconds once gave a reader `EIO`. Its handle was known to the home, which kept the bytes. But while the reader's
node slept, the file committed and so did its rewrite. The view woke to the latest entry, the shard no longer knew the old
generation, and the node took it for deleted while growing. The first guess, a missing pin, was wrong. A test that pauses the reader's node
across both commits failed at its first run.

A shard now remembers the sum and holders of the last 4,096 committed, streamed generations that lost their names. Asking the home
was considered and not built: it needs no bound, but the home has forgotten the file if the reader's node holds the second copy. Past
the list's end, the reader still gets `EIO`, never wrong bytes.
