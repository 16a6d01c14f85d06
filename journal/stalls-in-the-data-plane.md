# Ways in which bytes stopped moving

Each was found with a small load on one busy 32-core machine. The figures before are the release's. Those after are a development
build's, one run each unless it says otherwise.

## Followers that evict each other

800 readers on one node of 128 MiB each asked for 1 MiB. A read is answered only when all its bytes are there at once, so each
pushed out the others' halves: 478 of 800 files in 20 s, and 27 times the data sent. Four things added to it:

- Nothing limited how many reads fetched at once, and read-ahead never went below 256 KiB a reader.
- A read that looked at its first half moved the store's cursor past it, which made that half the *first* to be dropped.
- A cache that waited for room had memory set aside for a frame that it might never ask for again. That could not be evicted.
- The choice of victims is trusted for 100 ms, and was not checked against reads that had begun since.

| Option (reasoned) | Why not |
|---|---|
| Spill caches | Spill may be 0, and a cache that is read once would cost a write and a read |
| Pin each read's bytes | With 800 half-filled reads pinned, none can finish. Nor can writers take the memory back |
| Collect each read on the heap | Always progresses, at a copy a byte and outside the cap |
| **Reads take turns, and their bytes are evicted last (chosen)** | Nothing is pinned, so nothing can deadlock |

A turn that waited for a writer could deadlock all the same: that writer may be waiting for a read in the queue. So a read queues
only once its bytes are final, which it asks to be told. That costs a round trip, so a sixth of memory's worth of reads may ask early,
without queueing. An uncrowded node therefore behaves as before.

| | Before | After |
|---|---|---|
| 800 followers of 2 MiB | Unfinished after 20 s, 27 times sent | 3.5 s, 1.6 times |
| 1,600 readers of 1 MiB, after the commits | | 2.3 s, 1.8 times |

## A last step with no rule

Room was left only for steps that a rule names as writers. A step that reads and writes a 50-byte result got ingest's share, which
was used up. The same held for the readers of a rule with no writer, and for the writer of a file that another is kept `until`.

The first fix gave such a step a full rank. That took ingest in a usual night from 69% of a node to 54%, and a load that had
fitted then stalled. It now gets a sixteenth. Results that are larger need a rule that names their writer, and `weir status` says so.

## One full reader's node

A full second was given 800 ms, doubling, before its copy moved. The copy then went to the least busy partner, which was as
likely another writer's node as an empty one, so the writers' nodes filled with each other's copies.

A keeper now says how full it is whenever it answers, and a reader whenever it offers. The home prefers emptier nodes, and refuses
a nearly full reader. A wrong guess: that this was enough. What a home knew was seconds old, the writers' nodes still took 50 to 100
MiB each, and ingest stopped for 20 s. Two more things were needed:

- The home says how full it takes a node to be, and the node declines if it is an eighth fuller. A file is declined so three times at most.
- A copy that moved to a reader after an `fsync` left the old one until 20 s after the commit. It now goes when the new node has confirmed as much.

| 3 writers at 200 MB/s, 7 nodes | Slowest sixth, MB/s | Longest close | All done |
|---|---|---|---|
| Before | 28 | 1.6 s | 22 s |
| After | 185 | 6 ms | 3.4 s |

**Not mended:** a file never leaves its writer's node, and a second copy is not moved once it is whole. A node that fills with its
own files stalls while others are empty. `weir status` names that. Moving a copy needs the catalog to list a third holder for a while.

## Closes that do not wait

When a task's `close` stopped waiting for the second copy, full clusters deadlocked. That wait had been what left room for second copies:
without it, each writer took all the room that was freed on its node, until every node held only closed files that could not commit.
A close now goes ahead only while the node has as much room again as all such files take.

## One cut link

A reader of a growing file knew only its home. It now asks any other member to relay, once the home has been silent for 0.8 s, or
0.2 s if it was already under suspicion. A node that relays so must have a holder itself as its source, so no ring can form.

The first version broke a promise that a fault test holds. The relay said "open" at once, the reader's `open` returned, and the file
had been replaced meanwhile. A relay now answers only when its own holder has.
