# A look at a numbered name beside the scans waits

**How it showed.** Under `raw/*/*.vis`, with `tasks` on the writer step, a listed reader's `cp x raw/ack1` waited until that step ended. Its writer was polling for that name, so both hung. A review of the fix found it.

**Cause.** Such a name may be [a scan that has not begun](glob-of-a-scan-that-has-not-begun-is-empty.md), and the call is the same.

**Fix.** The look now waits as a listing of `raw` does, so it [goes on past a writer that waits for it](../when-a-listing-ends.md), after 10 s.

**In 0.8.0.** While the writer is at work or has yet to start, the look still waits for its step. No fix is possible: `test -e raw/ack1` and `test -d raw/7` are one call, and the second must not miss its scan. Give the name a suffix such as `.txt`, or keep it in another folder.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is the rule, with or without a digit. A rule for the name ends it.

**Test.** `readers missing`: `a_look_waits_for_a_scan_of_any_name`, `a_name_beside_the_scans_that_has_a_rule_is_not_awaited`.
