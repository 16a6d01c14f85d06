# A lost task's `rm` deleted its retry's result

**Found by** independent testing of 0.11.0.

**How it showed.** A task with no `--task` ran `rm -f result`, and its server was killed while that request was on the network. The same command was run on another node, and gave 0.
The `rm` then reached a shard that had not heard of the death, and removed the new result.

**Cause.** A start waited for the shards to follow a retirement only if the lost task had had the same id.

**Fix.** The root group remembers the last node that was lost with a task of each step. Every later task of that step, whatever its name, starts once all shards refuse that node and have finished the renames that it had begun.

**Test.** `weir-sim model::every_shard_refuses_a_lost_task_before_its_retry_with_no_id_begins`.

**Cost.** After such a loss, each node asks each shard once. The step's next tasks wait for a shard that is electing a leader, even if they do not use it.

**Limit.** A run with no id that starts before the first has been counted as lost overlaps it, and so is another task. Nothing orders the two.
