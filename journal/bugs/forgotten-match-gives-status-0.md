# Matches were forgotten, and the worker gave 0

A worker ran one of six matches, since another step's `until` had freed the rest. A failed match that was removed left a failed output in a step that succeeded, and ended its readers' waits during a clean retry.

**Found by** independent testing of workers. Reproducers: `freed-match-is-skipped-with-status-0`, `removed-match-hides-its-failed-attempt`, `clean-retry-fails-readers-two-steps-on`.

**Cause.** A match that was freed or removed counted as gone, and was forgotten unless a counted attempt had failed.

**Fix.** A freed match that has had no success is given up. One that goes after an attempt has met its failure is awaited until its sources end, and is then given up. A worker refuses to start if a step beside its own can free its matches.

**Test.** `keeping matches::a_match_that_is_freed_while_it_waits_is_given_up`, `work endings::a_match_that_is_deleted_after_a_failed_attempt_is_given_up`, `work waits::a_reader_waits_while_a_clean_retry_two_steps_back_has_removed_its_stream`, and the rules' `matches_that_a_step_beside_this_one_frees_are_refused`.

**Two more routes** were found by reading the code. The scout reported a freed file only if it had seen that file in the same round. So one was skipped that was freed between two rounds, or by another attempt before its first report.
The scout now reports every freed match. A success names the other matches that it has opened, and the queue gives one up if it first hears of it as freed.

**Cost.** Each round also logs the freed names that still match.

**Test.** `keeping matches::a_match_that_is_freed_while_its_step_has_no_worker_is_given_up`, and core's `a_match_that_another_attempt_frees_before_it_is_reported_is_given_up`.
