# A killed run and its repeat count as two tasks

**Found by** independent testing of the pipeline file's rules: `killed-run-and-its-repeat-both-count`.

**How it shows.** While the root group's leader is paused, a killed `weir run` with no `--task` and its repeat can count as two tasks, so their step succeeds too soon.
The first run's command had exited 0 during the pause, and its `weir run` was killed 0.15 s later. The repeat ran on a third node.

**Cause**, from reading the code. Overlap is judged by the order of the log, and an election can put the repeat's start before an end that was sent earlier.

**Fix.** The root group sends back the success of a run with no `--task` if a run with its name has succeeded, or has started since. Its node then looks whether the `weir run` is still there, and logs a failure if it is not.

**Cost.** One more round trip at the end of runs that share a command line, in a step with `tasks`. The second request is not sent back, so among such runs the fault needs the leader's pause to begin between the two.

**Test.** Core's `a_success_that_its_repeat_may_have_overtaken_is_sent_back`. On real servers, the order in which a new leader takes two requests cannot be forced.
