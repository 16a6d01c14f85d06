# A loop freed inputs before its one output had committed

A killed `for …; do weir run …; done > all` had freed 5 of 8 inputs, and running it again wiped what survived of `all`.

**Found by** an audit of the known issues. Reproducers: `loop-frees-inputs-of-an-output-that-fails`.

**Cause.** Inputs were held only up to an eighth of `--memory`, since a job's log gets the same calls.

**The first fix** took the limit away. A job whose tasks printed all night into a log of standard output alone then stalled once the cluster was full, since weir cannot tell that from the loop.

**Fix.** The limit is an eighth of memory and spill together. Beyond it, inputs go once the printed bytes are on two nodes and the file is logged as `Author::Unrepeatable`.
If such a file fails, the catalog refuses to write over it until it is accepted or removed. So the rows outlast the second run, and a log stalls nothing.

**Cost.** A job that is killed after passing the limit gets `EINVAL` for its `> log` when it is started again, until the operator has dealt with that file. Each task beyond the limit makes one more request. At level 11 the inputs stay.

`weir why` at first advised writing such a log again, as for any failed file. It now says that nothing may.

**Test.** In `keeping successes`: `a_loop_keeps_its_inputs_though_they_take_much_of_memory`, `a_killed_loop_cannot_write_over_the_rows_of_inputs_that_it_had_no_room_to_keep`,
and `a_jobs_log_of_standard_output_lets_more_inputs_through_than_the_cluster_holds` as it was in 0.10.0.
