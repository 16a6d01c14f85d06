# A group whose majority is gone for good

## The problem

Kill two nodes of three, wipe their disks, start them again. Every group is left with one voter of three, and Raft waits for
ever. In the simulator's first 3,000 nights, over 300 ended like that. Some needed no wipe at all: a power cut just after
founding leaves seats that are named in a configuration and were never taken.

Raft is right to wait, because the survivor knows too little. Its peers may be slow and not wiped. Its list of voters may be
stale, with the group alive elsewhere. And its log may lack entries that readers have seen.

## Options (reasoned)

| Option | Why not |
|---|---|
| An operator's command, as in etcd | `weir up` promises to start wiped nodes, and a night is unattended. The operator has no better evidence than the nodes do |
| A wiped node takes its old seat again, blank | Two blank seats can elect each other and erase the survivor |
| The survivor asks only its own voters | Removed seats are erased too, so "I hold no such seat" is also what a healthy group that has moved on says. Planted, this split the catalog in 12 of 500 nights |
| The root group arbitrates, with an epoch for each shard | Needs no word from dead nodes, but gives up data that is only unreachable, and does nothing for the root group |
| **A roll call of every node (chosen)** | A node that is dead for good blocks it until it is removed, or started with any disk. The log names such nodes |

## The proof

Answers come at different moments, and a live group could slip between them. Collecting twice would fix that. We used time,
as leases already do: a node reports only if its part in the group has not changed for 4 s, and a call is dropped after 2 s.
So all reports were true when the call began, and two heirs cannot both act. It assumes that a dead leader's messages do not
land more than 4 s late on nodes that are running.

The test is not "most of my voters are gone" but "no seat can win": none has a majority of its own voters alive with logs no
better than its own. That also frees a group whose best log belongs to a learner.

A first call asks only the nodes that should have seats, so an ordinary outage of 1,000 nodes does not set off calls to all.

## What the heir does

It applies its whole log, committed or not, since followers learn of commits late. Then it gives up on all that the lost
entries could have changed:

- **Terms, indexes and versions** leap by a random 2^30 to 2^31 above the highest that any node reports. Views reload, and
  incarnations, which are the root's versions, cannot repeat. Generation ids contain incarnations.
- **A shard** fails its growing files, because a failure may have been lost. It forgets all holders, because a release may have
  been, and every node claims its copies again.
- **The root** retires everybody, once all leases have lapsed, and takes the latest rules that any node has.

We meant to refuse a root group with no seat left. But the lost tail can be the whole log anyway, so starting from nothing
needed no more code.

What remains: a file whose commit was lost is failed although a reader had its end, and a lost unlink, rename or rewrite shows
the older name again, with its bytes if a copy is left and with an error if not. Bytes are never wrong.

## Wrong guesses

- **"One wiped disk never needs this."** It did in 5 of 10,000 nights. Replacing a restarted node's seat in a cluster of three
  passes through two voters, and the leader sometimes removed the seat that was still there and kept one that was wiped. It now
  removes a seat only while the rest answer. And when the lost seats were never a majority, the heir provably has every commit,
  so nothing is failed.
- **"An empty disk is a new node."** In a large cluster most members hold no seat, and an idle one holds no copy. After a full
  restart they were a blank majority, and founded a second cluster. This was found by reading, then shown by a scenario. Members now
  mark their disks, and founding waits one timeout for every node.

On three real servers, with two killed and wiped, `weir up` returned in 10.4 s and the files with a copy left were read back.

## Since then

The heir no longer goes on from a log of any age, and `weir drain --force` ends the wait for a dead node: see [old disks](old-disks.md).
