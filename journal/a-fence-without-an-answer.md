# A fence that needs no answer

A repeat waited until the earlier run's node had said that the run changes nothing more ([a task's name](a-tasks-name.md#the-fence)). A silent node says nothing, so the repeat waited for its retirement, 10 s by default.
On 500 machines one silent node thus held a scan for 12.4 s, and no slow attempt could be moved.

## What was built

1. The root group fences the earlier run, as before. If its node answers within 250 ms, nothing else happens, so a healthy cluster pays nothing new.
2. Otherwise the repeat sends `ShardOp::Fence` to every shard. That fails the run's growing files there, and refuses its later changes. A create names its author already. Any other change of a task with an id is wrapped in `ShardOp::For`.
3. It does so twice, since a growing file may be renamed into a shard that has been told from one that has not.
4. It logs `RootOp::Oust`, which ends the earlier run in the root group, and starts its command.

A shard answers "busy" while the old run may hold a lock there, or its node is renaming out of it, or writes a file that a shell may have opened for the task. Only the node can give those up, so the repeat then waits for it as before.
[Most locks of that node's other tasks](bugs/gathering-keeps-a-silent-node-from-being-fenced.md) do not count.

`RootOp::Move` fences an attempt of `weir work` and queues its match again in one entry, with no attempt used. The next attempt does steps 2 to 4. An attempt logs `RootOp::Anchor` before it does what cannot be restored, and is then not moved.

## Options

| Option | Why not |
|---|---|
| Shards follow the roster's list of fences | Each fence would log the whole list of members and the rules in every shard, also for a node that answers at once |
| Each request carries the last fence that its node has heeded | The node would have to tell which refused requests to send again, which needs the same tags |
| Retire the silent node sooner | That fails all its other files, and a pause of a second is common |
| The root group's leader tells the shards | The repeat must wait for the result anyway, and a fence with no repeat needs none |

The earlier objection was that a shard could never forget a fence. It can: the task stays on the roster's list until its node has had every change answered, and each later fence brings that list along.

## Checks

The reference model ran 300 seeds with the new fence. Its checker needed two changes. A run that has been ousted may see its repeat's files, and a file may fail once a repeat has started, even if that repeat never begins its command.
Neither lets a fenced run's change take effect. `retries fencing::a_repeat_needs_no_answer_from_a_paused_node` has a timeout of ten minutes, so it cannot pass by a retirement. Nothing was timed.

A shard that is re-formed from old disks forgets its fences with its other recent changes.
