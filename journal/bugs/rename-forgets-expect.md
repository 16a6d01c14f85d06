# A rename dropped `weir expect`

The directory fired at its rule's count.

**Cause.** A new path reset all of a directory's state.

**Fix.** Under the same rule it keeps its count, and under `"exit"` its firing.

**Test.** `tasks firing::a_rename_under_the_same_rule_keeps_the_expected_count`.
