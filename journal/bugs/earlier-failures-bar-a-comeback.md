# After thousands of failed tasks, none could go on after a supervised crash

**Found by** independent testing: the outside check's rule `revived`, with seed 707024.

**How it showed.** Some 16,000 tasks had failed in the run when a supervised server crashed. All four tasks with `handles_errors` were then told "it has been run again, or its step has been reset", and failed. Neither was so.
A trial with a fresh cluster had passed. Nothing was lost, and no answer was wrong.

**Cause.** The records of failed tasks share 8 MiB, and any more failures are only counted. A task that is lost with its node counts as failed until it comes back, and it may come back only if its record is there.
Later in that run, `weir retries` listed some 8,900 lines and said that no record was kept of 13,900 more tasks, 74 of them in this step.

**Fix.** The records of tasks that may come back have 2 MiB more, which no other failure can take.

**Test.** `a_lost_task_may_come_back_although_other_failures_have_reached_the_limit`, in `weir-core`.

**Cost.** Records of tasks that never come back keep their share of those 2 MiB until they are run again or their step is reset.
