# A second Slurm job discarded the first one's night

**Found by** independent testing with real programs, Slurm and MPI: `second-job-discards-the-first-jobs-night`.

**How it showed.** `weir up` refused a second job from the same folder, but the script went on, and its last line deleted the running cluster.

**Cause.** Only `weir up` asked whose job the cluster was.

**Fix.** Every command that changes a cluster, or runs a task in it, refuses a caller in another job. `down`, `rm` and `reset` also refuse another run of a requeued job.

**Cost.** Another job can only look and wait. An operator outside any job is not affected.

**Tests.** `hosts slurm::another_job_changes_nothing_in_a_jobs_cluster`.
