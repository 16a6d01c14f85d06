# A job script's rank was taken for a task's

A task from an `sbatch` script, repeated from a login, counted twice.

**Cause.** `sbatch` sets `SLURM_PROCID=0`, which went into the task's key.

**Fix.** Rank 0 and no rank give the same key.

**Test.** `retries repeats::a_job_scripts_task_can_be_repeated_from_a_login`.

**Cost.** Rank 0's key differs from the one that earlier releases gave it, so upgrade between nights.
