# Retries blocked each other under a rule with no writer

**How it showed.** A tester of real programs failed a reader of `*.dat` and the step after it. From then on each retry failed for the other.

**Cause.** [A listing failed](listing-misses-a-writer-that-died.md) for any failed task that had left a name in its folder.

**Fix.** Only a task that wrote under that rule counts, and not if its step comes after a reader.

**Test.** `answers passing::a_later_steps_failure_does_not_fail_a_glob_under_a_rule_with_no_writer`.
