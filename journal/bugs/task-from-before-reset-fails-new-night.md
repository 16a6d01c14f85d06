# Last night's straggler failed tonight's step

Reproducers: `task-from-before-reset-fails-new-night`, `last-nights-task-fails-tonights-step`.

A task that was running at `weir reset` failed, and counted as one of the new night's endings.

**Cause.** Only successes from before the reset were ignored.

**Fix.** Failures are too.

**Test.** `tasks firing::a_task_from_before_a_reset_cannot_fail_the_next_night`.
