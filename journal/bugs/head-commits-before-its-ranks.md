# A task's own files committed before those of its ranks

**Found by** independent testing, before any release.

**How it showed.** A `weir run` had ranks on three nodes, and one of those was killed as its command ended. In 3 of 30 runs, the task's own file committed and all the ranks' files failed. That file may be a flag, which frees inputs.
Under `until`, the task's own output also never freed what only its ranks had opened.

**Cause.** Only an attempt of `weir work` and a branch sealed their outputs. Any other head committed its own, and then logged its success, which the loss of a branch refuses.

**Fix.** Once its ranks have sealed theirs, such a head ends as an attempt does. If its node is lost after its success, the root group hands its sealed outputs on as a branch's.

**Tests.** `work ranks::a_plain_tasks_…` and `nor_in_part_if_its_own_node_is_lost`. The simulator's heads are all attempts.

**Files that cannot be sealed.** One under `after` or `closes`, or one that another task writes too, waits for others at its task's end. A head that had one kept the old order. Now it fails, if its ranks have outputs, and says which file is in the way.
An attempt of `weir work` cannot have such a file either. `work ranks::a_task_with_a_file_that_waits_for_another_…` tests all three.

**A rank that printed into its head's file** left its input unfreed, since a branch cannot wait for a file that it has only borrowed. It need not wait for that one, which is among its head's outputs. `work ranks::one_that_prints_into_…` tests that.
