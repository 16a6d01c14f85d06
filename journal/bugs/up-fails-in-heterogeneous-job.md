# One `srun` named hosts that Slurm would not give it

Also `lost-host-stops-restart-of-another`.

**How it showed.** In a heterogeneous job `weir up` started nothing. After a job had lost one host, it could not restart a server on another.

**Cause.** It read only the first component's hosts, and named all stopped nodes' hosts in one step, which Slurm refuses whole.

**Fix.** It asks `squeue` which hosts each component has now, starts one step for each with `--het-group`, and names the hosts that are gone.

**Test.** `hosts`: `a_heterogeneous_job_has_a_server_on_each_host`, `a_lost_host_does_not_keep_another_from_starting_again`.
