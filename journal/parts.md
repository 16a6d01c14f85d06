# Parts: taking the imaging to the bytes

## The problem

[At full size](full-size-0.12.0.md), the last ranks were those that the deal had given 2 to 3 GB, on machines that had lost up to half their time. A quarter of the calibrated chunks also crossed the network twice, since their rank was too near their writer to keep the second copy.
An imager whose planes add up does not care which bands it gets. So `weir work --parts` chooses them.

## Where a split is kept

| Option | |
|---|---|
| A function of the members' names, sizes and homes | Nothing is stored. But freed members lose their records, and it could know nothing of workers or their speed |
| In the step's queue | A reset forgets the queue's matches, and a repeat by hand needs the members of a part that has succeeded |
| In the directory's shard (kept) | It lasts as long as the names. The queue sees N ordinary matches, and needed no new state |

The scout proposes a part number for each member, with a digest of their names. The shard refuses a proposal that leaves a member out or a part empty, and the first that it accepts stands.
The choice is made outside the log, so a later release can choose otherwise and still replay it. A part's version is a digest of its members. So if a shard goes back and is split anew, no old success counts for new members.

## When a part starts

| Option | After the firing |
|---|---|
| Parts become matches when the directory fires | The split's entry, the scout's report, the claims, a process for each, the starts' entries, and the syncs of their views. A directory that never fires would also need a new way to hold its step open |
| They are matches from when it is made, and wait on their workers (kept) | The scout's question, the split's entry, and an answer to a question that each has left with the shard's leader. The slot and the members' entries come meanwhile |

The first was not built. The second fixes a part's node before the sizes are known, which costs little while every node has a part.
A part's logged command keeps the word `{files}`, which is filled in just before it runs. So the log stays small, a retry's line is right on any node, and arguments that are too long fail as any command does.

## Choosing the members

Members go largest first to the holder whose part would end soonest. One leaves its bytes only if that would end a fifth later than the longest part, and a byte elsewhere then counts six times. Two more rounds offer each member to its other holder.

This model has 200 scans of 1,600 chunks on 300 nodes, which read 3 GB/s and fetch 0.1. In the last column, one node in 18 runs at half its pace.

| The slowest part's time to read, s: the median scan; the 90th of a hundred | Even nodes | Some slow |
|---|---|---|
| The largest chunk alone | 0.49; 0.50 | |
| Ranks with dealt bands, all gathered | 0.92; 1.08 | 1.25; 1.64 |
| Parts, with second copies anywhere among 500 nodes | 0.99; 1.86 | 1.11; 1.81 |
| The same, with further rounds | 0.92; 1.86 | 1.09; 1.81 |
| Parts, with second copies on the parts' nodes | 0.52; 0.72 | 0.58; 0.85 |
| The same, with two more rounds (kept) | 0.51; 0.57 | 0.53; 0.84 |

**We had guessed that two holders were choice enough.** But two fifths of the second copies lay on ingest nodes, so in most scans two busy chunks had only their common writer to go to. Parts were no better than a deal.
Now a writer asks once a scan who the step's workers are, works out the same spread as the scout, and sends second copies to those nodes. That also serves imaging nodes that write nothing. A choice takes 3 ms.

The first version let a part fetch 16 MB for free, so that small files would be balanced. On links of 400 Mbit/s that added 0.15 s, and it is now 2 MiB.

## Slow machines

A waiting part tells the shard what share of its processors' time its machine gets, from the kernel's count of stolen time. A node that [the root's leader has found slow](moving-slow-work.md) counts as four times as slow, and a silent one gets one member.
Timing earlier parts was not built: a small part looks slow for its fixed costs, and would be given ever less. So a machine that is slow for another cause is noticed only once an attempt has been far behind.

## Not done

- A part that has started waits on its node, even if another has a free slot when the directory fires.
- A member that is a folder, and no store, counts as having no bytes.
- The split's protocol is not in the simulator. Tests on real clusters cover it.
