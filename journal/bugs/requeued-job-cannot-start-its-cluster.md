# A requeued job cannot start its cluster

**Found by** independent testing of real programs and schedulers: `requeued-job-cannot-start-its-cluster`.

**How it shows.** A job that Slurm requeues after a `slurmd` has died cannot start its cluster while a server of its first run still answers.

**Cause**, from reading the code. `weir up` refuses if any old server answers, even when the job's count of restarts proves that run to be over.

**Fix.** In that case it tells the old servers to stop, and goes on.

**Test.** `hosts slurm::a_requeued_job_starts_though_its_last_runs_servers_answer`, which raises the count itself.
