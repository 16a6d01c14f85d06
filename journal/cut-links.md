# One cut link

With one link cut between a shard's leader and another node, that node could do nothing in the shard until the link healed. It was also a
parent in a push tree, and it still spoke, so its children waited 32 s. Its lease came by another link, and `weir status` said healthy.

| Option | Why not |
|---|---|
| Retire the node | It fails every growing file there for one bad link. And nothing says which end is at fault |
| Move the lead | Another voter may be cut from another node |
| Children leave a parent that has nothing current | It frees the bystanders only |
| Ask TCP for unacknowledged bytes | It costs no message, but the simulator could not run it |

**Kept: the core sends through a third node.** A node that owes an answer for 0.5 s is pinged, and after 1 s it is pinged through others too. Only
an answer that comes that way, and not directly, starts a bypass. So a dead or paused node gets none. In both reproductions, every
task that began 1 s or more after the cut then finished within a second, and `weir status` named the link.

A node that can reach one other member now stays a member, where one cut from the root's leader used to be retired.

The first version counted any message as owed an answer. Leases are not, so the root's leader pinged every node once a second: 1,410 messages a
second with 327 nodes, against 750 before. It is 766 now.

A cut link that carries no catalog messages is not noticed here.
