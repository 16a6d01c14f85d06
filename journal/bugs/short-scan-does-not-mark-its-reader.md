# A short scan did not mark a program outside `weir run`, or anyone after new rules

An image that was made from a short scan had no mark if its program ran outside `weir run`, or if `weir apply` had since taken the last `at_least` out of the rules.

**Found** by independent testing of the workers, and a review of the design (`outside-program-makes-an-unmarked-image.sh`, `apply-stops-a-short-scan-marking.sh`, `apply-makes-a-short-scan-pass-for-whole.sh`).

**Cause.** The look at the directory was skipped for a caller with no step, and whenever no rule in force allowed a short firing.

**Fix.** An `open` goes by the directory's own record. Only its writer step is exempt.

At first a listing marked an outside program too. An independent test of that fix (`drivers-listing-marks-every-later-image.sh`) showed that a driver which lists one short scan then marks every output that it opens for later tasks, so that was undone.

**Cost.** Each `open` for reading takes one more look at its node's view.

**Test.** `firing marks::a_short_scan_marks_what_a_program_outside_a_task_makes_from_it`, `a_driver_that_only_lists_a_short_scan_marks_no_tasks_output` and `a_scan_stays_short_under_rules_that_allow_no_short_ones`.
