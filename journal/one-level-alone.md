# Level 13 is spoken alone

The redesigns of 0.12.0 change what nodes hear, how an attempt ends and how room is shared. To speak level 12 beside them would have kept two versions of each.
Level 12 had shown the price: 87 tests of the level in 53 files, and two losses that could only happen during an upgrade. An upgrade between nights costs a minute.

## What went, and what stayed

| Went | Stayed |
|---|---|
| Every test of the level before sending, and `Message::needs`, which named nothing any more | The tests of the level in the root group, and the shards' editions, since a stored entry must replay as it first ran |
| The recall of a grant, the mount's waits for one, and their simulation | What a logged grant does, in `shard/legacy/grants.rs`. A request that meets one is sent again, until its holder's retirement ends it |
| Streams that rank their remains by length | The greeting, holds and the rise, for later releases |

## Two things that were not obvious

**The level must rise with the first join.** It used to rise once every member spoke the next one, and a member that is down counts. A cluster that was stored at level 11, with
one node down for good, would have stayed there while its nodes sent the entries of level 13. A node that speaks only 13 cannot talk to an older one, so the majority that
logs its join is new. No stored log has such a join, so no replay changes.

**A refused node must not convert its log.** A server writes its log's header as it starts, before it has met anybody. One new server in an old cluster would have been turned away,
and the old release could then no longer have read its log. So a server whose log is of an earlier level first calls every node once, and stops if an older one answers.
An old server that is unreachable at that moment is not seen. The new one is then refused by it later, and the way on is to finish the upgrade.

## What is tested less

[The list of changed tests](eased-tests.md#release-0120) has them. With one level, no real server can stand for another release, so the rise is tested only in the simulator, between 13 and a made-up 14.
