# A listing did not wait under a rule with no writer

**How it showed.** A tester of real programs had two CAPIO-CL modules write one pattern. Their reader's glob took one file of two while a writer was running.

**Cause.** A listing waited only for a step that a rule names, and such a rule names none.

**Fix.** It waits for the running tasks of other steps that have written in the folder under that rule, or, if it has no input yet, for the one that made it. To wait for every running task would hang a reader beside any monitor, or any step that waits for its output.

A review of that fix hung two readers that both wrote there, and a writer that waited in `open` for the lister's output. The rule's own readers are now left out, and such a wait counts as [polling](../when-a-listing-ends.md).

**Related.** The review's case was `listings-under-a-writerless-rule-wait-for-each-other`.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). Such a listing is refused, unless a directory rule or `poll` says when it ends.

**Test.** `readers listings::with_no_writer_a_listing_needs_a_directory_rule_or_poll`.
