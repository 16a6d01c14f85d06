# A task that was run by hand was only half known to the queue

A killed repeat left its match succeeded, with no output. A line of `weir retries` that edited its match had the edit applied twice. A write-off left the step troubled, and a long match's line was refused.

**Found by** independent testing of workers. Reproducers: `failed-repeat-of-a-match-keeps-its-success`, `retries-line-has-its-match-done-twice`, `write-off-leaves-a-workers-step-troubled`, `long-matchs-retry-line-is-refused`.

**Cause.** Only a task with a claim was an attempt, and the queue did not hear what the step's own record did.

**Fix.** Any task whose id fits its step's pattern is an attempt, and takes the match's success back as it starts. So does a provisional success that fails. The workers run it again only once the scout has seen that it is still there, which the first fix did not ask (`failed-task-by-hand-runs-a-removed-match`). Write-offs count for the queue, and `--task` takes any path.

**Test.** `keeping workers::a_failed_repeat_by_hand_takes_the_matchs_success_back`, `a_line_of_weir_retries_that_edits_its_match_makes_no_new_one`, `work endings::a_write_off_ends_the_trouble_of_a_workers_step` and `the_retry_of_a_match_with_a_long_path_runs`.

**Cost.** Such a task's files commit only when it succeeds. It needs level 12.
