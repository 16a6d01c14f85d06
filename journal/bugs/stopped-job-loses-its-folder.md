# A second job took a stopped job's folder

**How it showed.** The first job never reached its files again.

**Cause.** Only the states R and S counted as alive, and a failed `squeue` counted as the job's end.

**Fix.** Only a listed final state, or Slurm's having forgotten the job, counts as its end. If `squeue` fails, so does `weir up`.

**Test.** `hosts`: `a_stopped_job_keeps_its_folder`.
