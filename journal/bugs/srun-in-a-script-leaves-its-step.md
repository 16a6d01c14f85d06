# `srun` in a task's script left the step

The ranks were in no task, so they listed a partial directory, with status 0.

**Cause.** Only a command whose first word is `srun` was refused.

**Fix.** `weir run` puts its Slurm step in the environment. The mount refuses a process below `slurmstepd` that has another step of that job, and no `weir run` of its own.

**Test.** `tasks endings::what_a_task_starts_with_srun_is_refused`.
