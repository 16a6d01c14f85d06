# A Slurm job ended well without its results

**Found by** independent testing of the guards and the admitted limits: `job-ends-well-without-its-results`, `job-leaves-its-files-in-the-overflow`, `jobs-end-leaves-its-overflow`.

**How it showed.** The archive was read-only for 30 s at a job's end. A committed result was deleted, and nothing said so. The job's files in the overflow, on the other hand, stayed for ever.

**Cause.** Each host waited 20 s, ignored the outcome, and wiped its own folder only.

**Fix.** Files go only after one host has made the check of `weir wait --saved`, and the overflow's go with them. After 5 s without that proof, the servers write their memory to disk, a mark is left in the cluster's folder, and the job's output gets a line. After 20 s they stop, and keep their files. The next job takes that cluster over if it has most of the hosts and brings no rules. A job with rules is refused, since its readers would take the old night's files for their own.

**Cost.** Files can stay on the hosts after a job, and the folder starts no new night until they are saved or given up.

**Limit.** A job's status is its script's, which has ended by then. A script that ends in `weir down --discard` gives 1.

**Tests.** `hosts slurm::a_job_that_ends_without_its_results_says_so_and_keeps_them`, `down_fails_in_a_job_whose_results_are_not_saved` and, for the overflow, `another_job_changes_nothing_in_a_jobs_cluster`.

Slurm fixes that status before it signals the servers, so no fix is possible. `hosts slurm::a_job_that_ends_without_its_results_has_failed` shows what is left, and is marked as known to fail.
