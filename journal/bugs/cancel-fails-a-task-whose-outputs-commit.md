# `weir cancel` fails a task whose outputs commit

Open.

**How it shows.** `weir cancel` meets a task whose command is just exiting 0. It gives 0, and `weir run` gives 125 with "the task failed after it had committed 3 files", one of them under `"exit"`.
The files are whole, and are what a success would have left. But readers go on with the output of a task that has failed, and the cancel should have given 1.
The outside check saw it three times with seed 485526 on f390da20: with two links cut, with another node paused, and in a storm of tasks. In the two that were examined, the command exited while `weir cancel` was running.

**Likely cause,** from reading the code. The command's exit meets its files' rules, and its success is logged in a later step. `Mount::cancel` (mount `commands/running.rs`) logs a fence whether or not the first step has begun,
and the fence can reach the log between the two. A `time_limit` ends a task by the same function, so it should have the same race. Neither that nor an attempt of `weir work` was tried.

**Why it is open.** It was found too near the release for a change to how tasks end. The task's node should decide once between the exit and the stop, and a task that then waits for its commits must still be able to be ended.

**Tests.** Only the outside check's rule `cancel`, which meets it by chance in the scenario `Stopped`. No marked test fails every time.
