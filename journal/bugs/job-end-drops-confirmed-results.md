# A Slurm job completed without its results

**How it showed.** With `save_to` full, `weir down` gave 0 and promised the files back. The job's end deleted them.

**Cause.** Unsaved files were only a warning, though a job's cluster does not outlast it.

**Fix.** In a job, `weir down` gives 1 while `save_to` lacks anything.

**Tests.** `hosts slurm::down_fails_in_a_job_whose_results_are_not_saved`.
