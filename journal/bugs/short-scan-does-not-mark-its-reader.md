# A short scan did not mark a program outside `weir run`, or anyone after new rules

An image that was made from a short scan had no mark if its program ran outside `weir run`, or if `weir apply` had since taken the last `at_least` out of the rules.

**Found** by independent testing of the workers, and a review of the design (`outside-program-makes-an-unmarked-image.sh`, `apply-stops-a-short-scan-marking.sh`, `apply-makes-a-short-scan-pass-for-whole.sh`).

**Cause.** The look at the directory was skipped for a caller with no step, and whenever no rule in force allowed a short firing.

**Fix.** A listing and an `open` go by the directory's own record. Only its writer step is exempt.

**Cost.** Each `open` for reading takes one more look at its node's view.

**Test.** `firing marks::a_short_scan_marks_what_a_program_outside_a_task_makes_from_it` and `a_scan_stays_short_under_rules_that_allow_no_short_ones`.
