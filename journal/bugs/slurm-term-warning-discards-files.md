# SIGTERM was taken for a job's end

Also `preemption-grace-discards-files`.

**How it showed.** `--signal=TERM@120`, or the start of a preemption's grace time, deleted every file while the job ran on.

**Cause.** The agent beside each host's servers discarded at the first SIGTERM.

**Fix.** It asks `squeue`, again at each SIGTERM and at most 10 s apart, and discards only once the job is in a final state. A failed `squeue` proves nothing.

**Test.** `hosts`: `sigterm_discards_nothing_until_the_job_has_ended`.

**Cost.** The job's hosts need `squeue`. If the controller cannot be reached before Slurm's SIGKILL, a dead mount and the scratch folder stay.
