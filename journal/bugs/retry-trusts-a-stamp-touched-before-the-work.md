# A retry trusts a stamp that was touched before the work

**Open in 0.8.0.** A task runs `touch stamp; cp raw cal`, and fails later. To its retry, `cal` is last night's again, but `stamp` has its new time. So last night's data goes on with status 0. A tester of ordinary programs found it.

**Cause.** [A time is taken back](retry-of-make-trusts-a-touched-stamp.md) only if its task already had a growing file.

**To avoid it,** touch the stamp after the work.

**Failed attempt.** Taking back any time that was set before the task's first commit. A review showed that `touch src; rm ticket` then leaves a stale result (`retry-undoes-a-touch-whose-cause-stays`).
That touch says that work is due, and a stamp's that it is done. The calls are the same.

**Tests.** `tasks going_back::a_retry_does_not_trust_a_stamp_that_its_task_touched_before_the_work` in 0.8.0, and `a_retry_finds_the_time_that_its_task_gave_to_a_source_before_any_work`.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The retry gets `EIO`, and never the old result. The test is `retries going_back::a_retry_is_never_given_the_old_result_beside_a_new_stamp`.
