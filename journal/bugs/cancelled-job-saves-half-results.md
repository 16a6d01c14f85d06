# A cancelled Slurm job saved half a result

`scancel` reached a program before its `weir run`. The program's handler exited 0, and its half-written file was committed and saved.

**Cause.** Slurm signals a step's processes one by one, and nothing tells a parent that its child handled a signal.

**First fix.** In a Slurm job, `weir run` waits half a second for its own signal before it reports status 0. `--stop-grace` changes that, under any launcher. It is a timer, so a signal that took longer found the files committed.

**Fix.** By `scancel`'s manual, a cancellation sends `SIGCONT` to all steps first, then `SIGTERM`, and `SIGKILL` after `KillWait`. So `weir run` has its `SIGCONT` before the command can have ended for the `SIGTERM`.
After one, it reports no success until 30 s have passed since, which is the default `KillWait`. Asking `squeue` was rejected, since a scan's 1,600 tasks would each call the controller.

**Tests.** `tasks endings::a_cancellation_that_reaches_the_command_first_still_fails_its_task` and `so_does_slurms_however_late_it_reaches_weir_run`, which sends the signals in that order.

**Cost.** Each task in a Slurm job, and its `"exit"` files, end half a second later. After `scontrol resume`, or `fg` in a job's shell, none ends for 30 s.

**Limit.** `scancel --signal=TERM` sends no `SIGCONT`, and cancels nothing. A program that exits 0 for a signal which does not reach its `weir run` within the grace has succeeded, as on a disk.
