# `weir run` gave 0 before a redirected output's commit

**How it showed.** In a check of what a 0 proves, a task wrote all the declared `bytes` of 16 files that its shell had opened, while one node was paused. `weir run` gave 0, its node was killed, and two of them failed.
On the writer's node it never showed, since a look at a file there waits for a commit that is under way.

**Cause.** A task's end waited only for the files that it had opened itself. Other redirected outputs need their opener's close, but `bytes` needs none.

**Fix.** It also waits for those that have all their bytes, and the task fails if one has failed.

**Test.** `faults proofs`.

**What a 0 still does not prove.** A file that the task wrote through another node's mount on its host was still growing after 8 of 15 runs, under `"exit"`. That node learns of the task's end from the exit of `weir run`.
[The manual](../../docs/commands.md#weir-run) lists that and the other cases.
