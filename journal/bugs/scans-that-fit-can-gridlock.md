# Scans that fit can still gridlock

**Found by** independent testing of [admission by scan](../admission-by-scan.md), in its model. It is open, and has not been tried on real servers.

**How it shows.** The model's 500 nights all drain with scans of up to 80% of the cluster, but the design was tuned on those seeds. These are the nights that stop, of the next 1,500:

| The largest scan's part of the cluster | 50% | 60% | 70% | 80% |
|---|---|---|---|---|
| With the reserve | 0 | 0 | 2 | 5 |
| Without it | | | 1 | 5 |

So at these sizes the turns do the work, and the reserve only changes which nights stop. It saves seeds 621 and 1156 at 80%, and loses 996 and 1405.

Behind a chunk that never comes, it saves none of 200 nights at any size below, and loses a few:

| The largest scan's part of the cluster | 25% | 30% | 35% | 40% | 50% |
|---|---|---|---|---|---|
| Stop with or without the reserve | 83 | 136 | 167 | 189 | 200 |
| Stop only with it | 0 | 0 | 1 | 4 | 0 |

**Cause.** Each night in the first table has a chunk of over a third of a node. One node is 83 to 95% full, and the cluster 54 to 71%. [A growing file cannot leave its home](full-node-stalls-while-others-have-room.md).

In the second, the scan that lacks a chunk stays the oldest, so no other gets its ranks. In the nights that stop only with the reserve, five later scans are each partly written, and nodes are 50 to 64% full.
They are then below the reserve's limit, and lifting it does not free seed 11. So a server's giving it up after 30 s, which the model lacks, would come too late.

**Tests.** The two `known_bug_…` in `weir-sim/tests/room.rs`.

**Other cures** were [tried in the model](../where-slow-and-full-nodes-stand.md#a-growing-file-cannot-move). Only moving growing files ended the nights at 70%.
