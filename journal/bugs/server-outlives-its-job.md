# A discarded server outlived its Slurm job

**Found by** the test suite, once, at a load near 200.

**How it showed.** A job ended with `weir down --discard`. When Slurm no longer listed it, one host still had a `weir` process.

**Cause**, from reading the code. The job's agent left as soon as the server's folder was gone. A server wipes that before it exits, and runs in a session of its own, so Slurm did not wait for it.

**Fix.** The agent waits up to 10 s for its servers to exit.

**Test.** `hosts slurm::a_job_that_ends_without_its_results_says_so_and_keeps_them` showed it. No test forces that order, so the cause is not proven.

**Cost.** A job ends later by as long as its servers take to exit.
