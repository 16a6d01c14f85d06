# What broke on 500 machines

The simulator ran 1,000 nodes cleanly, and 10 and 50 real machines did too. The first run on 500 did not. These are one-core
virtual machines whose traffic goes through a tunnel on that same core, so every packet is dear. That made them a good magnifier.
`bench/scale` is the harness.

## The busy directory collapsed

200 hosts created 50,000 files in one directory, and 300 more began to poll it.

| | First run (9b6eb70) | After the changes (343755b) |
|---|---|---|
| Creating all the files, slowest writer | 122 s | 27 s |
| A poller's first `stat`, median | 70 s | 4.8 s |
| Calls that each poller finished, of 1,700 | 1 | 1,700 |
| Sizes trail, p99 | not measurable | 0.28 s |
| A writer's worst lateness | 97 s | 1.9 s |
| The shard's five voters, seen from outside | all at 100% | 35% at most, in a sample that includes later phases |

No answer was wrong. The clue was that the four *followers* were as busy as the leader, though they serve nobody. Reading the
code with that in mind gave three loops, in each of which slowness made more work. They were fixed together, so we do not know
each one's share.

1. **Doubt.** A request unanswered for 0.7 s made its node ask all five seats who leads, every 20 to 200 ms, until the leader
   answered. Five hundred nodes doing so is 12,000 questions a second. In a cluster of more than 32, a round now asks one
   seat, and more slowly while the leader is still connected. Requests back off.
2. **Reloading.** A view is 5 MB. A child whose parent was still loading heard nothing, gave up after 3 s, and climbed the
   tree, until hundreds were asking the leader itself for 5 MB each. Any view that had missed one update asked for all of it.
   Now a loading parent says so, a large update is announced, a parent that speaks is not passed over, and each entry carries
   its version, so that a view which is behind gets only what it lacks.
3. **One log entry for each request.** With a fast disk the leader never waited long enough for a batch to form, so each create
   cost eight Raft messages. At most two entries are now on their way at once.

We considered keeping a history of recent updates in each relay instead of versions in entries. It fails at the moment that it is
needed: a new leader cuts its updates at other points than the old one did. Versions need no history, but cannot show a removal,
so a view older than the last removal still reloads.

**Wrong guess.** We took the 900 sockets on each server for second copies scattered over the whole cluster, and were about to
limit them. They were already limited to 16 partners. After a clean start a server had 35.

**Why the simulator missed it.** Its nodes had infinitely fast processors, so nothing was ever slow and no timeout fired. It has
a processor model now.

## Starting was a storm

Each host's `weir up` ended by asking every node for its status: 250,000 TLS handshakes. Mounts worked after 11.9 s, but one took
90 s, for a cause that we did not find. With each host asking only its own node, all 500 took 7.9 to 8.6 s. A request that waits
10 s is now logged, so the next such stall will name its group.

## The checker's first verdict was wrong, and how we know

With 340 hosts recording and two destroyed, the checker reported 123 violations when told that clocks differed by 50 ms, which was
a guess. Each looked like an effect just before its cause. We did not simply raise the figure. The harness had measured 300 of the
clocks against one host's, and they spanned 107 ms. Told 110 ms, the checker found nothing. With those 300 clocks corrected and the
50 ms kept, 7 were left, and in all 7 the writer was one host whose clock had not been measured. The harness now reports every
host's offset.

## The busy directory broke again

We ran it all again once the catalog was packed. The tests, 10 hosts and 50 hosts showed nothing. On 500, the polled
directory's shard elected a new leader every few seconds, from the moment that the first pollers came. No answer was wrong.

| | Before packing (343755b) | Packed (d4f671b) | Packed, 496 hosts (6ce30a4) | Fixed (a208369) |
|---|---|---|---|---|
| Elections in about a minute | not counted | 13 | 14 | 0 |
| Sizes trail, p99, s | 0.28 | 3.4 | 3.1 | 0.32 |
| A poller's first `stat`, median, s | 4.8 | 5.9 | 6.9 | 2.4 |
| Creates a second | 1,900 | 4,900 | 5,200 | 9,000 |

The leader looked up a packed entry for every size that was reported, and swept all 50,000 sizes each second. Commit `ad2c96f`
removed both. The last run is a single one, on other machines whose round trip was half as long, so the fix may not deserve all of the gain.

**Wrong guess.** We first ruled out the processor, since the catalog's thread never used much over 60% of it. But the tunnel shares that core.
The same 50,000 files on 50 hosts caused no election. Nor did 496 servers on 50 hosts, but timers patched into that run showed
how near it was: the leader's links, which share the catalog's thread, waited up to 1.75 s, and followers reached the 10 ticks
at which an election can start.

Both nights before the fix are void. In each, the test network reported that a few hosts had lost many of their links, and the night had not ended when we stopped it.

## Still open

- A leader's heartbeats still wait behind its other work. The fix made that work smaller, and we do not know the margin that is left.
- The root leader spends 2 to 3% of a core on 500 heartbeats a second. Gathering them up the push tree would end that, but would put
  relays between a node and its lease.
- The top directory's shard has a connection from every node, on each of its seats that was ever asked who leads.

## The record of releases 0.1.0 to 0.3.0

Each host was a virtual machine with one core and 4 GiB, whose traffic passed through a tunnel on that same core. Hosts' processors
differ by up to a factor of two, and each figure is from one run. Two fifths of the hosts write and the rest read, with eight tasks
each. Traffic is encrypted. The 500 hosts ran commit `a208369`, and the 10 and 50 ran `6ce30a4`. [The simulator](../docs/simulator.md) goes on to 1,000 nodes.

| | 10 hosts | 50 | 500 | Target at 500 |
|---|---|---|---|---|
| Round trip, ms | 1.1 | 1.2 | 1.3 | |
| Start, until every mount works, s | 0.3 | 0.6 | 5.5 | 30 |
| An idle server, % of a core: median | 0.5 | 0.2 | 0.2 | 1 |
| The same for the root leader | 0.6 | 0.6 | **1.6** | 1 |
| Each host streams to the next, MB/s a node: median | 63 | 70 | 70 | 80% of 10 hosts |
| The same over plain TCP | 72 | 83 | 79 | |
| Last close to a directory's firing on every reader, p99, ms | 16 | 17 | 26 | 74 |
| Every reader reads one file of 32 MB, the slowest, s | 0.6 | 0.9 | 2.9 | |
| Growing files in the polled directory | 1,000 | 5,000 | 50,000 | |
| Creates a second into it | 3,100 | 6,200 | 9,000 | 4,000 |
| Its owner's % of a core, with 24 pollers and with all | | | 14, 14 | At most doubled |
| The busiest other server's, with all polling | | | 13 | |
| Its sizes trail by, p99, s | 0.26 | 0.21 | 0.32 | 1 |
| A poller's first `stat`, which loads the view, s | 0.03 | 0.06 | 2.4 | |
| Listing it, and `ls -l` of it, on a polling host, s | 0, 0.1 | 0, 0.5 | 0.03, 4.6 | 0.2, 5 |

No size ever shrank. When 300 hosts read the one file, its writer's node sent it four times, counting the second copy, and no other node
more than three times.

A night of 1,600 writers and 2,400 calibration tasks ran on the 500 hosts with every byte right, but slowly: its last image came 27 s
after the last close, and a writer stalled for 5.4 s. Each imaging task read a scan's 1,600 small files one after another.

With each of six hosts of 4 cores held to 400 Mbit/s, with packets of 9,000 bytes, the flat-out night of `bench/capped-night.sh` sent each byte
1.01 to 1.02 times, in three runs at `35b2f57`. It took 21.8 to 22.7 s, and [the least that those links allow](where-the-second-copy-goes.md#when-the-network-is-the-limit)
is **80 to 82%** of that, where the goal is 90%. The last image came 0.4 to 0.7 s after the last close, and a `close` took up to 4.5 s. With
`--pace 10MB`, which fills two thirds of the links, those were 0.2 to 0.3 s and 1.2 s. The hosts' traffic went through tunnels, whose speed varies.

The remaining figures are older, from commit `63c9b4c` or shortly before. On the six hosts, a flat-out ingest alone used 95% of what plain TCP could,
and sent each byte 1.005 times. On 50 hosts, the writers streamed at 49 MB/s a node while 24 pollers polled, and at 54 while 240 did.

| Fault | Hosts | Result |
|---|---|---|
| The polled directory's owner crashes | 50 | No `stat` took over 0.33 s, and no size trailed by over 0.55 s |
| A writer's server crashes with 10,000 files open | 50 | All 232 readers had `EIO` within 0.6 s |
| That owner, and then that writer's host, are destroyed | 500 | All 2,400 readers had `EIO` within 7.6 s. The [checker](../docs/testing.md) found every promise kept in the record of 340 hosts, whose clocks spanned 110 ms |
