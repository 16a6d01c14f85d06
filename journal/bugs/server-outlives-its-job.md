# A discarded server outlived its Slurm job

**Found by** the test suite, once, at a load near 200.

**How it showed.** A job ended with `weir down --discard`. When Slurm no longer listed it, one host still had a `weir` process.

**Cause.** The job's agent left as soon as the server's folder was gone. A server wipes that before it exits, and runs in a session of its own, so Slurm did not wait for it.

**Fix.** The agent stays until its servers have exited, and reaps them. If a discarded server still runs 10 s after the job's end, the agent kills it.

**What failed.** The first version, made from reading alone, waited 10 s and then left the server running. A review found three more routes to the same sight, none of which has been seen.
It looked for its servers only after it had answered `weir up`, when a discard may have wiped the locks by which it finds them. It left them as zombies for the host's `init`. An error in clearing up skipped the wait.

Independent testing of the second version found `host-without-its-folder-empties-the-overflow`. An agent whose server had lost its folder now stayed to the job's end, took that for a discard, and emptied the whole cluster's overflow with its unsaved results.
Before, that took a folder that went in the job's last second, as it does if the job's last command is `weir drain` (`drain-at-a-jobs-end-empties-the-overflow`). An agent now empties the overflow only once it knows that every result is saved. `a_host_that_has_lost_its_folder_leaves_unsaved_results_in_the_overflow` covers it.

**Test.** `hosts slurm::a_discarded_server_that_does_not_exit_ends_with_its_job` holds a server at its `exit_group`, and fails for the first version too. `a_job_that_ends_without_its_results_says_so_and_keeps_them` first showed it.

**Cost.** A job ends later by as long as its servers take to exit. Each wait after the job's end has a limit.
