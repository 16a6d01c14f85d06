# Who leads a shard

This helped only clusters of up to five nodes, and has been taken out. The code is in `f69eea6`.

Small files ran at 1.3 to 1.5 times MooseFS, against a goal of 2. In a trace of four pairs, CREATE was 640 µs of a writer's 1,120,
and FLUSH 215. A sync was 200 µs. The rest of CREATE was hops: to the leader, to a follower, and back twice.

**Kept: in a cluster of up to five nodes, a shard's lead goes to a node that makes 128 changes in a row.** The goal is still missed.

## Measured

`weir bench small-files` on 8 cores of a shared virtual machine (AMD EPYC, family 26), in turn, three runs each. Other changes lie between the commits too.

| | `3a4dabe` | `0876f70` |
|---|---|---|
| Files a second | 3,130, 3,850, 3,700 | 3,850, 4,280, 4,660 |
| Times MooseFS | 1.28, 1.48, 1.46 | 1.52, 1.65, 1.83 |
| Times MooseFS, without the library | 1.46, 1.43, 1.51 | 1.76, 1.57, 1.54 |
| Times MooseFS, three more runs while other work shared the disk | 0.80 to 1.60 | 0.78 to 1.22 |

On 2 cores it was 1,090 to 1,440 files a second before, and 1,130 to 1,440 after. MooseFS is on tmpfs, so a busy disk costs it nothing. Creates on eight nodes did not change, nor did `cp -r` and `rm -r` beyond the noise.

## The options

They were switches in one binary, built without LTO, on an idle machine of family 25: the median and range of seven runs of four pairs.
Each row is added to the one named.

| Option | Files a second | Servers' CPU for a file, ms | Kept |
|---|---|---|---|
| A. None | 1,940 (1,910–2,030) | 2.6 | |
| B. A, and news of copies and files' timers wake no thread | 1,940 (1,870–2,130) | 2.6 | Yes: it is less machinery. On family 26 it gave 3%, within the noise |
| C. B, and the second confirms a small first write at once | 2,030 (1,910–2,060) | 2.4 | No |
| D. C, and the thread that gets an answer finishes its request | 2,060 (1,790–2,240) | 2.4 | No: some requests read `/proc`, which can block |
| E. D, and every thread sends its own small messages | 1,980 (1,460–2,220) | 2.4 | No |
| F. D, and the lead goes to the writer's node | 2,320 (2,140–2,460) | 2.1 | The move alone. On B it gave 8%, on family 26 |

C saves FLUSH its round trip, but `close` could then return on the word of a node that had died before it was called.

The guess was that fewer wake-ups would be enough, as in E. But the writer's node has one lingering thread for the mount and one for
the catalog, and what they send themselves the next request waits for. Doubling the time that they linger made `cp -r` an eighth
faster for a quarter more CPU, and did nothing for four pairs. It was not kept.

## What a move costs

- **A stall.** In the first version, runs with a move sometimes took 0.9 s longer. The likely cause is that no link breaks, so a watcher
  learnt of the new leader only from the old one's silence. A new leader now tells the other seats. Nodes without a seat would still
  wait, so larger clusters never move a lead. In 16 runs with a writer on a random node, and logs on tmpfs, the slowest file of each took 6 to 29 ms.
  An heir that was [being spared](small-files.md) could wait 20 ms for its appends, so those now go at once.
- **Views are loaded again**, so a run must be longer by one change for every 32 files in the shard (reasoned).
- **The busiest node is now also the leader**, so its death always needs an election.

Three runs of 30 on the shared disk took half a second longer. The cause was not found. No file took over 100 ms in 48 runs on tmpfs,
20 beside six busy loops, or 30 more on the disk.

With the run cut to one change, 1,500 simulated nights kept every promise. A scenario gives either node nine kinds of fault around the move.

## What is left

With the logs on tmpfs, four pairs make about 4,300 files a second where the disk gave 3,300, at different times. A leader that answered
a create from memory would hide the sync behind the write and the close. But a new leader could give the name away again, and two
`O_EXCL` creates would both succeed. [The lease](creates.md) is the safe form of that, and lost.
