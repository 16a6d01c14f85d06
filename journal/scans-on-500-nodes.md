# The catalog at a scan's start and end

On 500 hosts, a writer's create took 4.5 s at the start of a scan, a close reached its reader in 0.5 s (p99), and the firing took 0.57 s. The simulator
had shown none of this, since it charged nothing for a connection and ran no scan in which all start together.

`weir-measure scans --message-us 80 --byte-ns 15 --handshake-us 1200` now does: 1,600 writers on 200 nodes, followed from 300 more, with scans 144 s apart
and closes within 20 ms. The costs are guesses at a one-core host behind a tunnel. **All figures here are simulated.** Each row adds to the one above, and gives two scans:

| | Longest create, s | Close to end-of-file, p99, ms | To the firing, ms | The same when the leader's rack is lost, three seeds, s |
|---|---|---|---|---|
| Before (`58bbe00`) | 3.15, 2.22 | 263, 252 | 404, 373 | 3.4, 2.8, 3.4 |
| Connections are made beforehand, kept, and used both ways; parents' views are kept | 0.27, 0.27 | 278, 253 | 440, 301 | 1.9, 1.9, 1.7 |
| A node's requests wait up to 15 ms for its last answer; replies leave last | 0.37, 0.40 | 241, 159 | 480, 302 | 2.7, 2.0, 1.8 |
| Replies wait up to 30 ms while more is being logged | 0.32, 0.23 | 166, 148 | 296, 196 | 2.0, 1.9, 1.8 |
| Pushes are compressed, once (`0f7f209`) | 0.30, 0.20 | 130, 153 | 255, 214 | 2.0, 2.1, 1.7 |
| Only nodes that owe an answer are pinged | 0.30, 0.20 | 125, 108 | 264, 232 | 2.0, 1.8, 2.4 |

The start was handshakes. A scan's directory is in a shard that no node has used for minutes, links closed after one, and each needed a second for the answers:
1,000 handshakes at one leader.

**The goal of 50 ms is missed.** The leader still takes some 600 packets at a scan's end, which is 50 ms at these costs. Gathering commits up the push
tree would cut that to 13, but would put a relay that may be limping between a writer and its commit. It was not built.

A home could also tell its followers of a logged commit itself. But it hears of it after the push has left, so that would save two hops at most, and a reader
would meet the end of a file that its node still shows as growing. It was not built.

A new leader that greeted every member at once changed nothing (1.9 to 2.0 s), since the roster tells them as soon. It was not kept.

A leader that limps, but is never silent for a second, stayed the leader then. [It now hands over](heartbeats.md#a-leader-that-limps).

## What was taken out

Three things had been tuned on four pairs of small files. Moving a shard's lead to its busiest writer was off above five nodes, and went in `5a18d30`. The other two were
switches in one release build, on 8 cores of an idle machine, in turn, three runs each:

| `bench night --only scans --scan-chunks 400`, and `bench small-files` | Close to end-of-file, p99, ms | CPU-seconds a GB | Small files a second |
|---|---|---|---|
| Both on | 179, 180, 171 | 175, 181, 190 | 3,420, 2,950, 3,040 |
| No commit waits for the next create | 185, 176, 196 | 166, 165, 172 | 3,230, 3,360, 3,180 |
| The catalog's thread does not linger | 196, 197, 182 | 171, 183, 160 | 3,670, 3,300, 3,060 |

Lingering may have been worth 8% of that p99, though not of the median (58 against 53 ms) or the firing. Both went in `02fbdbf`, whose parent has them.

## Gateways

On 500 real hosts that build took 0.22 s from a close to its end-of-file (p99), and 0.32 to 0.49 s to the firing. Seven cores in one process showed that the work
itself is small: 1,600 commits cost the leader 18 ms, a follower 10 and a view 5. The rest is some 900 packets. So the idea that was turned down above was built after all,
with a cure for the limping relay: a request that is sent again goes directly, and a gateway that does not answer a ping is done without. Such a fault costs its fifteen
neighbours 0.25 s, once.

Simulated as above, with 120 µs a packet, two scans each:

| | Close to end-of-file, p99, ms | To the firing, ms | Longest wait for a create's log entry, ms |
|---|---|---|---|
| No gateways | 151, 123 | 239, 245 | 283, 380 |
| Gateways that gather for 3 ms; a node's requests wait up to 15 | 67, 65 | 94, 96 | 166, 133 |
| Requests wait up to 5 ms | 61, 66 | 89, 84 | 130, 184 |
| Up to 8 | 65, 68 | 90, 89 | 133, 194 |
| Up to 8, and gateways gather for 6 | 61, 59 | 93, 87 | 139, 206 |
| Up to 8, and pushes every 5 ms, not 10 | 64, 80 | 94, 98 | 129, 146 |
| Up to 8, and six children for each relay, not four | 69, 66 | 106, 90 | 125, 192 |

Only the gateways matter. We kept 8 and 5 ms, since on 50 nodes 8 gave a p99 of 25 ms where 15 gave 28 and 5 gave 33. What is left is mostly the leader's 2 MB, half of it pushes.

| Not built | Why |
|---|---|
| Requests go up the push tree | Up to four hops, through nodes that change with each directory |
| The gateways are the push tree | Two hops, and no watch at the leader. But each would send the sizes of 50,000 growing files to 15 nodes: about 30 MB/s |
| A reader is pushed only the names that it waits for | It saves each node 5 ms, and a view would no longer be whole |
| Short scheduler slices for the catalog's thread | Beside four busy programs, a test program woke 0.1 to 3 ms late at the ninth decile, for 3.7, and later at p99 |

A program that waits for one answer after another would feel the extra hop, so after 24 in a row its node goes directly.
