# Packing the catalog, and where it stops

A name cost 400 bytes on each voter and 300 in each view, whether or not its file had been freed. So a night with `keep` rules grew
to its end, and 400,000 files broke every small cap. All figures are single runs on a 32-core host that other work kept saturated.

## The options

| Option | Bytes a name | Verdict |
|---|---|---|
| Smaller fields: inline holders, no `Arc` | About 200, counted | Still grows too fast, and leaves the index and the snapshots as they are |
| A second, small record for freed names | About 70 with the name, counted | Two forms in every command, and a freed name's `stat` would lose its times |
| Freed names on disk | None | The core does no I/O, and every create would need a lookup there |
| Sorted blocks, each record stored as its differences from the block's first (chosen) | 48, measured | One form for shards, views, snapshots and the wire. Nothing is lost, so no command changed its meaning |

Only the last was built. It knows nothing of an entry's fields: it compares postcard bytes, with a mask for each eight. Comparing
with the record before would pack a little better, but a lookup would then decode half a block instead of one record.

The index from a generation to its name was 48 bytes and a hash table's spare room. It is the same kind of map now, at about 13.
Leaving freed files out of it would save those, but a reader that missed a commit asks through it, so they stayed.

## Wrong guesses

- **"The simulator's figure is the figure."** It gave 45 bytes, and a real cluster 63: simulated files have no times. Storing two of the
  three times as gaps from the third, and the version as a gap from the inode's, brought the charge from 236 bytes a name to 197.
- **"The entries are the cost."** Once they were small, their copies were: a snapshot is encoded, put in a record and put in a frame,
  and compaction read the whole log into memory. Snapshots now hold the blocks as they are, and compaction holds a frame at a time.
  A view is loaded by sharing blocks, and a retirement that touches over an eighth of a directory sends its blocks, not a change a name.
- **"The allocator's thresholds do not matter"**, as [an earlier soak](heap.md) had shown. With snapshots as the largest buffers they
  do: after 400,000 freed names the heaps held 90 MiB, and 55 with the thresholds fixed, run side by side.
- **"Measuring resident memory is enough."** The store gives way to the heap only after it has grown, and a snapshot is over by then.
  A full catalog at the smallest cap peaked at 129 MiB of 128. With room kept for three snapshots it peaks at 109.
- **"A held copy costs 512 bytes."** That came from empty files. `heaptrack` gave about 950, and a cluster at its limit peaked at 129 MiB,
  then 170 after a node's loss. Copies are now charged 900, and a share more for repair. The same run peaks at 80, then 116.

## What it costs in time

One shard with a million files, in milliseconds of one thread:

| | Plain maps (da61ac0) | Packed |
|---|---|---|
| Create and commit them all | 2,560 | 6,390 |
| Take a snapshot | 261 | 14 |
| Load it | 1,610 | 1,760 |
| Retire a node that holds none | 88 | 137 |
| Retire a node that holds all | 1,780 | 2,280 |

That is 4 µs more for a file, of the 370 that a whole server spent on one in the runs above. The first version read each record's
lengths through postcard, which was the top of the profile.

## The limit

A leader cannot simply refuse a create: the request may be a repeat of one that an earlier leader logged. So it logs the request
with a mark, and each voter refuses it after the usual check for repeats.

Any full node stops new names everywhere, by telling every shard's leader five times a second. A limit for each shard would be
deterministic, but one large directory would then get a quarter of the room, and a node with no seat could fill with copies.

## Two wrong answers

**Departed generations** were not in snapshots. A tracker could not hang on that: an unknown generation settles as gone. But a
leader that had loaded a snapshot gave `EIO` to a reader that had missed a commit, where another leader gave end-of-file. They are
in snapshots now. The bound of 4,096 remains.

**Lost files after a restart.** With 400,000 files on three nodes, `weir up` returned while 102,000 counted as lost. A node waited
5 s for its claims and then served. It now waits for as long as they get further.

## Not done

- A retirement still rewrites a shard in one step, during which its voters serve nobody: over 2 s for a million hit files.
- The root leader's 3.4% of a core with 500 idle nodes is 68 µs for each heartbeat and its answer. Reasoned, not profiled: that is a
  wake-up, a read and a write on a connection of its own, so only fewer heartbeats, or relays for them, would reach 1%. Both
  change how soon a lease lapses.
