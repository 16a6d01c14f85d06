# `mpirun` in a task's script left the step

**Found by** independent testing with real programs, Slurm and MPI: `mpirun-in-a-script-lists-half-a-scan`.

**How it showed.** Ranks on other hosts listed a scan that had not fired, and half an image was saved with status 0.

**Cause.** Only a command whose first word was `mpirun` was refused, and the mount's guard knew only [Slurm's steps](srun-in-a-script-leaves-its-step.md).

**Fix.** `weir run` sets a variable that MPI's launchers pass on. The mount refuses a process that has it, is below one of their daemons, and has no `weir run` of its own. A batch job that the task has submitted is let through.

**Limit.** A plain `ssh HOST COMMAND` passes nothing on, so its command is outside any task.

**Tests.** `tasks endings::what_a_task_starts_with_mpirun_on_another_host_is_refused`.

`hosts ssh::what_a_task_starts_with_ssh_is_no_reader_and_lists_what_is_there` shows what is left, and that a plain folder gives the same.
