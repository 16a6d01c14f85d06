# Levels: two releases in one cluster

Up to 0.9.0 the greeting demanded equal versions, so every upgrade stopped the whole cluster. Structs are arrays, so an old reader refuses any added field,
and the first new node to join raised the root group's edition for all. [The manual](../docs/install.md#upgrading) has the result. The options below were reasoned about, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What raises the level | The entry of a join, a removal or the founding, after which all members speak the next | An entry of its own, proposed by the leader. It needs a duty and a retry, and the same check when it is applied |
| Whether a member that is down counts | It does | If not, the level rises the moment that the last old node is stopped, and a held node's crash takes the way back away |
| How a node learns the level | Every message carries it | From the roster alone. A shard's follower may get an entry of the new level before its roster has the rise, become leader, and send it to a node that has just gone back to the old release |
| How the log says so | Its header follows the cluster's level, and is rewritten in place and synced before the next write | Always writing the newest format leaves no way back. Rewriting the whole file would hold up every voter at one moment |
| Who may stop a node | Any greeting or message of a higher level, unless the node has a lease | Without that exception, one garbled number could stop every server |
| The task socket | The first line carries the caller's levels | A greeting of its own, which is a round trip for each task |
| The rings | Their `ioctl` already had a number for each layout. `weir run` now says when they differ | |
| Noticing a changed encoding | A record of the types, taken from the source | Recorded bytes of samples cover only the variants that somebody remembered. Tracing the types through serde does not see into the compressed and packed ones |

The record knows shapes and not meanings. A change to what an entry does, with the same bytes, still depends on its author and on the stored clusters' tests.

## Two builds

The old build lacked all code of level 11 and spoke only level 10. Four nodes went from it to the new one under tasks from both builds' `weir run`, and one was killed halfway and put back on the old.
The level rose with the last node. All 645 files whose tasks had exited 0 were right, and four tasks failed with their nodes. Afterwards the old `weir run` still worked, and the old
`weir status` and `weir up` said why they did not, with the node's disk and without it.

The fault test of an upgrade timed out in all six runs that ended while four unoptimised copies of it shared a machine at a load of about 600. Shards then missed the 1.5 s that `weir status` gives them.

## Checking level 12

`Message::needs` knew none of level 12's requests, so the simulator could not have seen one leave early. It now names them all. The mount and the scout are not simulated, so once the `keeping`, `work`, `firing`, `saving` and `retries` tests
were run on clusters held at level 11, with a patch that noted any such request. None came. Many of those tests fail there, since the fixes that they test need level 12.
