# A task committed its files, and then failed for another one

A command exited 0 after one of its files had failed, and got 125. Its `"exit"` files committed first, so its clean retry appended a row twice. An output that its shell had opened committed half a result, and freed the input.

**Found by** independent testing of the rules and of tasks. Reproducers: `clean-retry-appends-twice-after-a-125`, `failed-tasks-redirected-output-commits`.

**Cause.** The task's end told its files how the command had ended, and only then looked for failed ones.

**Fix.** It looks first, also for a file that is about to fail by being short of its `bytes`. An output that the shell has opened fails whenever the task does, for whatever cause.

**Test.** `keeping successes::a_task_that_fails_for_one_file_commits_no_other_at_its_end` and `nor_the_output_that_its_shell_has_opened`.
