# A late chunk joined its short scan

A chunk committed while its short scan's rule was withdrawn. Once the rule was back, listings had the chunk and ended in `EIO`.

**Found** by independent testing of leads from a review (`left-out-chunk-joins-its-short-scan.sh`).

**Cause.** A file was judged as left out only when it changed, by the rules in force then.

**Fix.** New rules judge the files of short directories again.

**Test.** `firing new_rules::a_chunk_that_comes_while_its_short_scan_has_no_rule_is_left_out`.
