# Racks

A group's five voters were five neighbours in the host file, and a second copy avoided only its own node. Cutting off five neighbours of 50
stopped writers until they came back.

**Kept: one relation, `Racks::are_apart`, from which copies, voters and push trees all follow.**

| Choice | Instead of | Why |
|---|---|---|
| A group changes only while it is more crowded than the best five | Always moving to the best five | Every restart would move voters back, with a snapshot each |
| The best five start at a place of the group's own | Taking the node farthest from the other voters | All 32 groups would choose the same few nodes |
| Unnamed nodes are apart by distance | Cutting the list into fifths, with a voter in each | On six to nine nodes, some would have a seat in every group |
| A shard takes a commit whose copies share a rack, and moves one later | Refusing it | With one rack left, or only near nodes in reach, no file could commit |
| Each rack is a branch of a push tree | Places in order of arrival | A lost rack then cuts off no other, and an update crosses into each rack once. The leader has up to 16 children, not 4 |

These were reasoned, not measured.

## A seat could be given only once

A seat was named after its node's incarnation. That was enough while only dead or drained nodes lost seats. A live node that loses one
to a better-placed node may be needed again, and must not come back under a name whose log it has erased. Seats now carry a random
number too. A node refuses one that it has had, and the leader gives up a silent learner after 25 s and draws again.

## "Healthy" came too soon

The first test on real servers restarted six nodes with racks, waited for `healthy`, killed a rack, and lost a shard. A leader
called its group settled on the word of its last tick, which may have seen fewer members and so a smaller best set. The simulator
showed the same in several of 600 seeds, and in none of 1,500 once the question was answered from the voters themselves.

`under_replicated` had the same kind of fault. It counted what the shards had logged, so it was 0 until a dead holder was retired. It now also counts the copies
on every member that does not answer `weir status`. It is 1 at least while a group lacks a voter, has one that is silent, or has not
heard of a retirement. So two nodes of three never reach 0, and `short_of_copies` has the old count.

## Repair

`bench/repair.sh` kills a node of 50 that holds 33 files, and divides the bytes moved by the most that one node moved. That bounds how many
times faster than one link repair can be. It is a count, and no repair was timed on real links. Three runs each:

| | By the busiest sender | By the busiest receiver |
|---|---|---|
| Random members (`f69eea6`) | 11, 11, 11 | 11, 11, 11 |
| The least busy, each shard's own first (`02fbdbf`) | 11, 11, 11 | 17, 33, 33 |

The senders are the lost node's partners, of which it then had 16.
