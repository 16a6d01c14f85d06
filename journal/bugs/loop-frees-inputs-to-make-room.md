# A loop freed inputs before its one output had committed

A killed `for …; do weir run …; done > all` had freed 5 of 8 inputs, and running it again wiped what survived of `all`.

**Found by** an audit of the known issues. Reproducers: `loop-frees-inputs-of-an-output-that-fails`.

**Cause.** Inputs were held only up to an eighth of `--memory`, since a job's log gets the same calls.

**Fix.** The limit is gone. A task that has no other output keeps its inputs until the file commits, unless that is also its standard error.

**Test.** `keeping successes::a_loop_keeps_all_its_inputs_however_much_room_they_take`. It replaces a test that asserted the early freeing. The test that a job's log lets more inputs through than the cluster holds now makes that log the tasks' standard error too.

**Cost.** A job stalls once the cluster is full if its tasks write no file, and print all night into a log in the mount that is not their standard error. weir cannot tell that from the loop, and a stall loses nothing. That job finished on 0.10.0. `a_jobs_log_of_standard_output_alone_stalls_a_full_cluster_and_loses_nothing` has its workload.
