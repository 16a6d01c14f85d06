# A circle through `after` never ended

No task got `EDEADLK`.

**Cause.** The search knew only of files that a blocked task holds up itself.

**Fix.** Each wait lists its unmet prerequisites, and is hopeless if one of those is.

**Test.** `waits deadlocks::a_circle_through_an_after_rule_is_broken`.
