# Workers waited for ever once a match was given up

**How it showed.** No rule named a writer of the matches, and the step had `tasks = 2`. One match succeeded and one had all its attempts. The step never ended, and so no later step could.

**Cause.** Such a step ended only when its count of tasks had succeeded.

**Fix.** It also ends, as failed, when that many have ended and nothing is left to try.

**Test.** `work matches::a_step_that_ends_by_its_own_tasks_does_so_when_one_is_given_up`.
