# A requeued job cannot start its cluster

**Found by** independent testing of real programs and schedulers: `requeued-job-cannot-start-its-cluster`.

**How it shows.** A job that Slurm requeues after a `slurmd` has died cannot start its cluster while a server of its first run still answers.

**Cause**, from reading the code. `weir up` refuses if any old server answers, even when the job's count of restarts proves that run to be over.

**Open.** No fix has been tried.

**No test.** It needs a real Slurm to time a node out, which takes minutes.
