# A success that a failed repeat had replaced still freed its input

A repeat removed its output and failed. A second reading step then succeeded, which freed the input that the retry needed.

**Found by** independent testing of the rules. Reproducers: `failed-repeat-still-frees-its-input`, `failed-rerun-after-a-reset-still-frees-its-input`.

**Cause.** A file noted only the steps that had read it, so there was nothing for a repeat to take back.

**Fix.** It notes the task too. A repeat has every shard set that note aside before its command starts, and put it back when it succeeds, and the root group holds its start back until the earlier run's notes have all arrived. Such a step remembers its successes' names through a reset.

The first fix struck the notes for good. An independent test of it, `same-command-takes-back-other-runs-reads`, showed that runs of `calibrate --next` then freed only the last input.

**Test.** `keeping successes::a_failed_repeat_takes_back_what_its_success_had_read`, `a_run_that_fails_after_a_reset_keeps_what_its_earlier_success_had_read` and `what_earlier_runs_have_read_counts_again_once_a_repeat_succeeds`.

**Cost.** One entry in each shard for each repeat of a success, where an `"until-read"` rule has several readers or a `save_to`. It needs level 12.
