# A directory fired on a success that was still provisional

A task exited 0 with a file still waiting under `after`. Its `"exit"` directory fired, the file failed, and the imager gave 0 from a step that ended as failed. A scan with a `deadline` also fired short at such a success, without the chunk that was about to commit.

**Found** by a review of the admitted limits, and independent testing of the workers (`directory-fires-on-a-success-that-is-taken-back.sh`, `last-redirected-chunk-is-left-out.sh`).

**Cause.** Shards saw only the step's state, which counts provisional successes.

**Fix.** The roster names the steps whose success is provisional. A deadline runs on meanwhile. An `"exit"` directory waits, if its step can leave files under `after` or `closes`.

Keeping the step open was turned down, since files under `closes` wait for its end. The directory does not wait where the rules show that such a file may itself be waiting for a directory, which would be a circle. There it can still fire on a success that is taken back.

**Cost.** A flag that the directory's own reader writes needs a rule with that `writer`, or the two wait for each other.

**After the fix.** Independent testing of the fix found two hangs. A job's open log held the directory (`job-log-holds-an-exit-directory.sh`), so a success that waits for a file which its script has open now holds none. The other is the cost above (`exit-directory-waits-for-its-own-reader.sh`), and stays: by the rules that night is the same as this bug's, and where weir cannot tell, it waits. `weir run` names the rule to add.

**The rest.** [Dependencies are declared](../declared-dependencies.md) since 0.12.0, so such a circle is refused, and the directory always waits.

**Test.** `firing nights::a_directory_does_not_fire_on_a_success_that_may_yet_be_taken_back` and `a_chunk_that_the_last_task_has_left_growing_is_not_left_out_of_its_scan`.
