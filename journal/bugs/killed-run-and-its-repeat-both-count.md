# A killed run and its repeat count as two tasks

**Found by** independent testing of the pipeline file's rules: `killed-run-and-its-repeat-both-count`.

**How it shows.** While the root group's leader is paused, a killed `weir run` with no `--task` and its repeat can count as two tasks, so their step succeeds too soon.
The first run's command had exited 0 during the pause, and its `weir run` was killed 0.15 s later. The repeat ran on a third node.

**Cause**, from reading the code. Overlap is judged by the order of the log, and an election can put the repeat's start before an end that was sent earlier.

**Open.** No fix has been tried.

**No test.** The order in which the new leader takes the two requests cannot be forced.
