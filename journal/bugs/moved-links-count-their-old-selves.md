# Hard links that are moved count their old selves

**Open.** Names of one file that are moved under an `"exit"` rule show too many links: 40 names show up to 79. `ln` may then get `EMLINK`, and `gzip` refuses a last name. No bytes change.
A review of [the fix for moved links](moved-hard-link-hides-a-change.md) found it. 0.4.0 counts rightly.

**Cause.** Each moved name grows again as a new generation, which its twins list beside the old one.

**To avoid it,** link the files after the move, or use `gzip -f`.

**Left to try.** Take the old generation off the twins' lists once the new one has committed.

**Test.** `handles names::links_that_are_moved_under_an_exit_rule_keep_their_count`, which is expected to fail.
