# Retries blocked each other in a loop

**How it showed.** A tester of real programs failed a reader once. The writer step's next task, which reads its output, failed too. From then on each retry failed for the other.

**Cause.** [A listing failed](listing-misses-a-writer-that-died.md) for the step's last failed task, though that had written nothing.

**Fix.** In a step that reads what is made from its own files, an earlier failure counts only if that task wrote in the folder.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). A loop's listing goes by a directory rule or `poll`, and asks about no later task's failure.

**Test.** `readers loops::a_loops_reader_can_be_run_again_after_it_has_failed_the_next_writer`.
