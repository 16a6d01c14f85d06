# Old disks, and what a catalog may go on from

## The problem

After a crash, "two sound nodes, and the third is dead" looks the same from the disks as "a backup, a node that lagged, and the best node is away". The first must come up,
and the second must wait. Likewise one log of three may be whole or a night behind, and the two wiped nodes cannot say which.

## Options (reasoned)

| Option | Why not |
|---|---|
| Always wait for every voter | A restart with one dead node would need the operator |
| Compare logs with whoever answers | Needed, but it says nothing when the best node is away |
| `weir down` records each group's position | It misses crashes and SIGTERM, and hosts with their own copies of the folder |
| Know a copy by its inode or birth time | It misses a block device's snapshot, and a wiped node still knows nothing. It is used [for the bookmarks' own file](bugs/backup-with-its-bookmarks-undoes-commits.md) |
| **Each node keeps a bookmark in the cluster's folder (chosen)** | It trails, since a shared disk must not be in the way of a commit |

A node reads only its own bookmark, and reports it. So the folder need not be shared.

## Waking

A dormant seat asks the nodes that may hold seats for their last entries and bookmarks. The highest is its *floor*, below which it gives no vote. A bookmark names a committed
entry, so that part of the floor stays. A last entry may be uncommitted, so that part lapses when its node falls silent. The roll call counts votes by the same floors.

A seat whose log is behind its own bookmark has forgotten entries, and after a crash the bookmark may trail those. It votes for nobody until every node that it asks has answered.

The simulator found two ways in which a seat never woke, though the roll call counted on its vote. It reckoned a majority by its own stale list of voters, and it never asked a
candidate that the list did not name. It now goes by any reported list, and asks whoever writes to it.

## Re-forming

A bookmark has two positions: the last commit, and the last that did more than upkeep. With only the first, `weir down` and two wipes would ask the operator by chance, because
the servers that stop last log the retirement of the first.

| The heir | Goes on |
|---|---|
| Lacks a change that a bookmark or a view shows | On the operator's word |
| Has half of every list of voters with it | By itself |
| Has the bookmarks or logs of half of the voters, and either it never restarted or each lost voter was drained or has a final bookmark | By itself |
| Belongs to a group that was never used | By itself |
| Anything else | On the operator's word |

The third row is no proof for an heir that never restarted: it may have been cut off within a bookmark's lag of the loss. Asking the operator there too would close that, and
would break the promise that `weir up` starts wiped nodes.

A first node that has bookmarks also founds a new cluster only when every node is blank. Five wiped founders used to do so after a timeout, and the rest then lost their copies.

## Every follower at once

A busy leader used to send entries to followers outside its quorum every 20 ms. An heir could then lack commits on a sound network, within a bookmark's lag. That is deleted. It had saved a
quarter to a third of the syncs for small files ([measured then](small-files.md)); the cost was not measured again.

## Not solved

A node that returns with later commits, after its group woke without it and without bookmarks, is given a new seat like any other. Nothing reports what it had. See [the bug](bugs/backup-with-its-bookmarks-undoes-commits.md).
