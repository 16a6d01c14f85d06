# Written-back pages met a `bytes` rule

A writer that synced half of each page and was killed had committed the zeros.

**Cause.** A page counts as written whole.

**Fix.** Such a file is not judged until its mapping is closed.

**Test.** `handles mappings::written_back_pages_meet_a_bytes_rule_only_at_a_close`.
