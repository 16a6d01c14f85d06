# How bytes move between nodes

## The problem

Three kinds of traffic share the network: second copies, remote reads and repairs. One node may have
10,000 files open and 300 peers, so nothing may cost a task, a socket or a buffer for each file, and
little may be kept for each peer. A receiver that is full must not stop the other files on its
connection. A file that is not streamed can be rewritten, cut and left with holes while its second
copy is on the way.

## What was chosen (reasoned, not measured)

**A sender keeps a set of owed ranges, and no queue of bytes.** A write adds its range to the set.
When the socket can take more, the sender takes the lowest range and sends what the file holds *now*,
straight from the arena. This one idea covers five cases that would each have needed their own code:

| Case | What happens |
|---|---|
| Small writes | They merge in the set while the socket is busy, so batches form with no timer |
| A rewrite | Its range is owed again. Ten rewrites of a header are sent once |
| A hole | It is never owed. A 2 TiB file with three bytes in it costs under 4 KiB to copy twice |
| A full receiver | It skips the frame and names its range, which is owed again |
| A broken connection | The receiver says how long its unbroken prefix is, and the rest is owed again |

The other way, a log of operations replayed in order, needs memory in proportion to the backlog and
an acknowledgement to trim it. Whatever goes wrong in the set's bookkeeping is caught at the end,
because the second compares the whole file's length and checksum before it confirms.

**Refusal, not credit.** Credit means reserving memory for each file ahead of its bytes: with 10,000
files, either the windows are tiny or the reservations exceed the node. A receiver instead takes each
frame if it can. If the store is only busy spilling, it waits up to 20 ms, which usually turns a refusal
into ordinary back-pressure. Otherwise it skips the frame, and that file alone pauses until there is room.
The price is that what was already in the socket is sent twice: a flat-out night on nodes of 64 MiB, which spill
all the time, sent 1.17 bytes for each one written, against 1.07 with 1 GiB (measured, one run each).

**A copy and a cache are different blobs.** The first sketch promoted a reader's cache to be the second
copy. That needs a dialogue about which pieces were evicted, and a reader on a full second could not
have used the room reserved for reads. Kept apart, a reader looks in the copy, then in the cache, and
fetches only while no push is feeding it.

**Repair is a push too**, asked for by the node that wants the copy. So it skips holes, pauses when
full and is checked against the sum, with no code of its own for any of that. Each node receives two large
repairs at a time, and sends two. The second limit matters because a dead second's files have their other copy on
the writers' nodes. Whether this leaves ingest its pace on a real network has not been measured.

**One `tend` after every event.** A file's parts (copy, pushes, fetch, serves, parked reads) depend on
each other and on links and the roster. No handler works out whom it affects: it records its fact, and
`State::tend` brings everything in line. Only writes and arriving frames take a shorter path.

**Silence is a property of a link**, counted in ticks of 100 ms so that a node's own pause is not blamed
on its peer. A link in use pings after 2 quiet ticks. After 8, whoever is waiting turns to another node
if there is one. A home doubles its patience with each second that it gives up, or a cluster in which
everything is slow would never commit anything. A node found silent gets no new copies until it is heard
again, for up to 10 s. At first that was 1 s, which would have stalled a fresh close on it every second or two.

## Popular files

A holder numbers the nodes that ask. It serves the first three, and sends number *n* to number
(*n* − 3) / 3, so a reader is redirected once however deep the tree is. (Letting each relay redirect in
turn would have cost a connection for each level.) A relay fetches for those below it whether or not its own
program is reading, so a slow reader slows nobody. Whoever is let down by a relay goes to a holder.

A relay that forgets a file and is later sent to its own former child would wait for itself for ever.
So the number travels as a ticket, and a relay serves only tickets above its own.

A wrong guess: that a node is in one tree only. A relay whose reader had closed the file reopened it at
whichever holder hashed first, got a second set of children, and sent the file up to six times. The test with
40 nodes caught this in 3 of 16 runs. A node now goes back to the holder that it asked before.

## Sending without a copy (rejected, kept for a time, and removed)

A C program moved 512 KiB calls over four loopback connections on 8 cores, copying each into a 256 MiB arena
first and out of another afterwards, as weir does. Two runs, on a machine that was busy with other work:

| | GB/s | Sender's CPU-s/GB | Receiver's |
|---|---|---|---|
| Plain TCP from and to one hot buffer | 24.5, 23.7 | 0.16, 0.17 | 0.10, 0.10 |
| `write` from the arena | 18.6, 15.1 | 0.20, 0.26 | 0.14, 0.14 |
| `vmsplice` and `splice` | 19.5, 14.3 | 0.11, 0.16 | 0.19, 0.25 |
| `sendfile` from a memfd arena | 16.4, 14.5 | 0.23, 0.25 | 0.20, 0.22 |

Splicing seemed only to move the cost to the receiver, so it was rejected. That was a wrong model: there
the thread that filled the arena also sent it, from its own core's cache. In weir another thread sends.
With no fill just before, the same program made 16.7 GB/s with `write` and 23.4 with `vmsplice`.

So it was tried in the real data plane: two nodes in one process, four pairs on 8 cores, every byte copied
in and out, no mount. The two builds ran alternately on a busy machine, so only the CPU time means much.

| CPU-s/GB | Vectored writes | Lent pages |
|---|---|---|
| 1 MiB calls | 0.51, 0.55, 0.77, 0.56 | 0.41, 0.52, 0.41, 0.39 |
| 64 KiB calls | 0.53, 0.58 | 0.45, 0.48 |

It was kept for connections without encryption, until it [gave a paused node another file's bytes](bugs/paused-node-keeps-another-files-bytes.md). A lent slice must stay
pinned until the peer has *read* it, which on loopback is later than TCP's acknowledgement, and may be after the link is closed.

## What encryption cost

The same pairs with TLS spent a fifth of their time in `recv`, of which only a third was copying: rustls
asks for as little as 4 KiB a call. Medians of three, CPU-s/GB:

| Read buffer under TLS, write limit | none, 64 KiB | 64, 64 | 64, 256 (kept) | 256, 256 |
|---|---|---|---|---|
| | 0.84 | 0.80 | 0.72 | 0.70 |

The last is not worth four times the memory for each connection. What remains is three copies inside rustls.
Records of weir's own, sealed straight from the arena, would avoid them, but home-made cryptographic framing
is a poor trade for a tenth of the CPU. The kernel here has no TLS offload. They were
[later built and measured](the-cost-of-a-byte.md#records-of-weirs-own), and the verdict stands.

## An open file that has lost its name

A holder kept a deleted or replaced file while it was serving it, and the other holder dropped its copy at once. The manual called that
a limit. Then the random load began to rewrite and delete open files, and a reader on a healthy node got `EIO` when one other node
was cut off for 2.6 s. That is a broken promise, whatever the manual says.

| Option (reasoned) | Why not |
|---|---|
| Holders keep discarded copies for a while | No time is long enough, and `keep` rules exist to free memory at once |
| The catalog counts open handles | A log entry for each open and close |
| The serving holder pins its partner | It must learn who that is, and the pin dies with the node whose loss it is there for |
| **The reader opens the file at both holders (chosen)** | Two small messages more for each remote open, sent side by side |

A pin is an ordinary fetch that asks for no bytes, so the wire did not change, and turning to the other holder reuses it. It replaced
a list of former servers that had done part of the job. A follower pins the second holder when it hears of the commit, so a delete within
that moment still leaves it one. A copy that repair makes later is not pinned.

## A repair that never ended

One run in four of a loaded test kept a whole copy of a freed file. A dump of the files' states showed a discarded copy with a repair still waiting for it. The
repair's task learned of success by finding the copy, and the catalog could discard that before the task next ran. It then held its permits for good, so two of them
would have stopped the node's repairs of large files. We first suspected the new spill code and the pins, and read both in vain. The outcome is now noted under the lock
in which the copy becomes whole (edbcb10). No soak had shown it: it needs a file to be freed within the moment in which its repair ends.
