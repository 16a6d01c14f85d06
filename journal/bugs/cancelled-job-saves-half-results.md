# A cancelled Slurm job saved half a result

`scancel` reached a program before its `weir run`. The program's handler exited 0, and its half-written file was committed and saved.

**Cause.** Slurm signals a step's processes one by one, and nothing tells a parent that its child handled a signal.

**Fix.** In a Slurm job, `weir run` waits half a second for its own signal before it reports status 0. `--stop-grace` changes that, under any launcher. It is a timer: a signal that takes longer finds the files committed.

**Test.** `tasks endings::a_cancellation_that_reaches_the_command_first_still_fails_its_task`.

**Cost.** Each task in a Slurm job, and its `"exit"` files, end half a second later.

**Open** for a later signal, since nothing tells such an exit from a good one. `open commands::a_cancellation_fails_a_task_however_late_it_reaches_weir_run` is marked as known to fail.
