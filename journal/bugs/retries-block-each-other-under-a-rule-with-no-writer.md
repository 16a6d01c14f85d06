# Retries blocked each other under a rule with no writer

**How it showed.** A tester of real programs failed a reader of `*.dat` and the step after it. From then on each retry failed for the other.

**Cause.** [A listing failed](listing-misses-a-writer-that-died.md) for any failed task that had left a name in its folder.

**Fix.** Only a task that wrote under that rule counts, and not if its step comes after a reader.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). Such a listing goes by a directory rule or `poll`, and asks about no task's failure.

**Test.** `readers listings::with_no_writer_a_listing_needs_a_directory_rule_or_poll`.
