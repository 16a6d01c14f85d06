# A late chunk joins its short scan

**Found by** independent testing of suspected faults: `left-out-chunk-joins-its-short-scan`.

**How it shows.** A chunk that commits while its short scan's rule is withdrawn is not left out, and the scan's listing then ends in `EIO`.

**Cause**, from reading the code. `Shard::put` works out `is_left_out` from the rules in force, and not from the directory's own `members`.

**Open.** No fix has been tried.

**Test.** `open firing::a_short_scan_keeps_its_members_while_its_rule_is_withdrawn`, which is marked as known to fail.
